package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sees that the exports within an input are whole. Lines outside them are plain cells. Its methods
 * throw an {@link IllegalArgumentException} that says what is wrong.
 */
final class ExportCheck {
  private static final String HOW_TO_EDIT =
      ". To import an export that you have edited, remove its first and last lines";

  /** The numbers of the parts that have been read, by how many their exports have. */
  private final Map<Integer, Multiset<Integer>> read = new TreeMap<>();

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
    read.forEach(
        (parts, numbers) -> {
          if (numbers.size() > 1 && numbers.elementSet().size() < parts) {
            throw new IllegalArgumentException(
                "the input has only %d of an export's %d parts, so it may be cut off; import all of them together, or one at a time"
                    .formatted(numbers.elementSet().size(), parts));
          }
        });
  }

  /** For the user, if the input was one of several parts. */
  Optional<String> remark() {
    return read.entrySet().stream()
        .filter(it -> it.getValue().elementSet().size() < it.getKey())
        .findFirst()
        .map(it -> "That was only one of the export's " + it.getKey() + " parts.");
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
    read.computeIfAbsent(open.parts, _ -> HashMultiset.create()).add(open.number);
    open = null;
  }

  private void requireNoneOpen() {
    if (open != null) {
      throw new IllegalArgumentException(
          "the export before this lacks its last line, so it is cut off" + HOW_TO_EDIT);
    }
  }
}
