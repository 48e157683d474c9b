package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sees that the exports within an input are whole. Lines outside them are plain cells. Its methods
 * throw an {@link IllegalArgumentException} that says what is wrong.
 */
final class ExportCheck {
  private static final String HOW_TO_EDIT =
      ". To import an export that you have edited, remove its first and last lines";

  /** The numbers of the parts that have been read, for each export. */
  private final Map<ExportPart.Export, Multiset<Integer>> read = new LinkedHashMap<>();

  private @Nullable ExportPart open;
  private boolean isEmpty = true;

  /** Takes each line that is not blank, and says whether it should be a cell. */
  boolean isCell(String line) {
    isEmpty = false;
    Optional<ExportPart> begun = ExportPart.begunBy(line);
    if (begun.isPresent()) {
      requireNoneOpen();
      open = begun.get();
      return false;
    }
    if (ExportPart.isLastLine(line)) {
      endPart(line);
      return false;
    }
    if (open != null) {
      byte[] bytes = line.getBytes(UTF_8);
      open.add(bytes, 0, bytes.length);
    }
    return true;
  }

  /** A part may be imported alone, so that several machines can share the work. */
  void end() {
    if (isEmpty) {
      throw new IllegalArgumentException(
          "the input is empty, so whatever should have printed it may have failed");
    }
    requireNoneOpen();
    if (read.values().stream().mapToInt(Multiset::size).sum() > 1) {
      read.forEach(ExportCheck::requireAllParts);
    }
  }

  /** For the user, if the input was one of several parts. */
  Optional<String> remark() {
    return read.entrySet().stream()
        .filter(it -> it.getValue().size() < it.getKey().parts())
        .findFirst()
        .map(it -> "That was only one of the export's " + it.getKey().parts() + " parts.");
  }

  private static void requireAllParts(ExportPart.Export export, Multiset<Integer> numbers) {
    int found = numbers.elementSet().size();
    if (found < export.parts()) {
      throw new IllegalArgumentException(
          "the input has only %d of an export's %d parts, so it is cut off or mixes exports; import all of them together, or one at a time"
              .formatted(found, export.parts()));
    }
  }

  private void endPart(String line) {
    if (open == null) {
      throw new IllegalArgumentException(
          "an export ends here, but its beginning is cut off" + HOW_TO_EDIT);
    }
    if (!line.equals(open.lastLine())) {
      throw new IllegalArgumentException(
          "lines of the export that ends here are missing or changed, since it has "
              + open.totals()
              + HOW_TO_EDIT);
    }
    read.computeIfAbsent(open.export, _ -> HashMultiset.create()).add(open.number);
    open = null;
  }

  private void requireNoneOpen() {
    if (open != null) {
      throw new IllegalArgumentException(
          "the export before this lacks its last line, so it is cut off" + HOW_TO_EDIT);
    }
  }
}
