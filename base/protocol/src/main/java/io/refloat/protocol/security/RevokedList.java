package io.refloat.protocol.security;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import io.refloat.protocol.text.TextLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What {@link TlsFiles#REVOKED} says.
 *
 * @param names of the holders who are shut out, whatever certificate they show
 * @param mistake the first line that was not understood. The names on the others count all the
 *     same.
 */
public record RevokedList(Set<String> names, Optional<String> mistake) {
  private static final String ROLE =
      Stream.of(AccessRole.values()).map(AccessRole::label).collect(joining("|", "(?:", ")"));
  private static final String UNIT = "OU\\h*=\\h*refloat-" + ROLE;

  /** A name alone, as a certificate's subject or as a log shows it, and then perhaps a comment. */
  private static final Pattern LINE =
      Pattern.compile(
          """
          \\h*+ (?:
            (?: (?:%1$s\\h*,\\h*)? CN\\h*=\\h* )?
            (?: (?<plain>[\\w.@-]++) | "(?<quoted>[^"]++)" )
            (?: \\h*,\\h*%1$s | \\h*\\(%2$s\\) )?
          )? \\h*+ (?: (?<!\\H)\\#.* )?
          """
              .formatted(UNIT, ROLE),
          Pattern.COMMENTS);

  static RevokedList read(Path file) throws IOException {
    var names = new HashSet<String>();
    Optional<String> mistake = Optional.empty();
    // A link that leads nowhere is not the same as no list.
    if (!Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      TextLines lines = TextLines.of(file);
      for (boolean more = true; more; ) {
        try {
          more = readLine(lines, names);
        } catch (TextLines.BadLineException e) {
          mistake = mistake.or(() -> Optional.ofNullable(e.getMessage()));
        }
      }
    }
    return new RevokedList(Set.copyOf(names), mistake);
  }

  private static boolean readLine(TextLines lines, Set<String> names) throws IOException {
    String line = lines.next();
    if (line == null) {
      return false;
    }
    Matcher parts = LINE.matcher(line);
    if (!parts.matches()) {
      names.add(line.strip()); // another authority may have issued this very name
      throw lines.bad(
          "'%.200s' is not one holder's name; put one on each line, in double quotes if it has more than letters, digits and '_.@-'"
              .formatted(line));
    }
    Stream.of(parts.group("plain"), parts.group("quoted"))
        .filter(Objects::nonNull)
        .forEach(names::add);
    return true;
  }

  /** One that cannot be read is a list with a mistake. */
  static RevokedList in(Path folder) {
    try {
      return read(folder.resolve(TlsFiles.REVOKED));
    } catch (IOException e) {
      return new RevokedList(Set.of(), Optional.of(e.toString()));
    }
  }

  /** What holds once this replaces {@code earlier}. A list with a mistake lets nobody back in. */
  Set<String> replacing(Set<String> earlier) {
    return mistake.isEmpty() ? names : Set.copyOf(Sets.union(names, earlier));
  }

  /** Nodes often share a name, and would all shut each other out. */
  void requireWithout(String own, Path folder) {
    if (names.contains(own)) {
      throw TlsFiles.unusable(
          folder.resolve(TlsFiles.REVOKED), "it names this certificate's own holder, " + own);
    }
  }

  void requireUnderstood(Path folder) {
    if (mistake.isPresent()) {
      throw TlsFiles.unusable(folder.resolve(TlsFiles.REVOKED), mistake.get());
    }
  }
}
