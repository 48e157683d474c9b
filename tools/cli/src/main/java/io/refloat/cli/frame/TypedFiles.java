package io.refloat.cli.frame;

import io.refloat.protocol.text.TextLines;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** Reads a file that an option names, with failures that name it. */
public final class TypedFiles {
  private TypedFiles() {}

  /** What {@code parser} makes of each of its {@link TextLines}. */
  public static <T> List<T> parse(Path file, Function<String, T> parser) {
    try {
      return TextLines.of(file).parseAll(parser);
    } catch (TextLines.BadLineException e) {
      throw new CommandFailure(file + ", " + e.getMessage(), e, Verdict.INVALID);
    } catch (NoSuchFileException e) {
      throw new CommandFailure("cannot read " + file + ": it does not exist", e, Verdict.INVALID);
    } catch (IOException e) {
      throw new CommandFailure("cannot read " + file + ": " + e, e, Verdict.INVALID);
    }
  }
}
