package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.refloat.protocol.text.TextLines;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A command's standard output and error. Results go to the first, as text or as one JSON value;
 * notes, progress and failures go to the second. Safe to use from any thread.
 */
public final class Output {
  private static final String ERASE_LINE = "\r\033[K";
  private static final int PROGRESS_COLUMNS = 79;

  private final PrintStream out;
  private final PrintStream err;
  private final boolean terminal;
  private boolean json;
  private boolean printed;
  private Object details = Map.of();
  private boolean showingProgress;

  public Output(PrintStream out, PrintStream err, boolean terminal) {
    this.out = out;
    this.err = err;
    this.terminal = terminal;
  }

  /** This process's own streams. The launcher says whether standard error is a terminal. */
  public static Output standard() {
    var out =
        new BufferedOutputStream(
            new MidLineWrites(new FileOutputStream(FileDescriptor.out)), 1 << 16);
    return new Output(
        new PrintStream(out, false, UTF_8), System.err, Boolean.getBoolean("refloat.terminal"));
  }

  /** {@code value} as JSON, with the names of a record's components in snake_case. */
  public static JsonNode toJson(Object value) {
    return Json.MAPPER.valueToTree(value);
  }

  /** Whether the user asked for JSON. */
  public synchronized boolean json() {
    return json;
  }

  /** Prints the command's one result: {@code value} as JSON, or else {@code text} if not empty. */
  public synchronized void result(Object value, Supplier<String> text) {
    String result = json ? Json.write(value) : text.get();
    if (!result.isEmpty()) {
      stream().println(result);
      out.flush();
    }
  }

  /**
   * Standard output itself, buffered, for a result too large to hold. Its user heeds {@link #json},
   * and looks at {@link PrintStream#checkError} now and then to notice a closed pipe.
   */
  public synchronized PrintStream stream() {
    eraseProgress();
    printed = true;
    return out;
  }

  /** Tells the user something that is not the result. */
  public synchronized void note(String line) {
    eraseProgress();
    err.println(line);
  }

  /** On a terminal, shows how far the work has got, in place of what was shown before. */
  public synchronized void progress(String line) {
    if (terminal) {
      err.print(ERASE_LINE + line.substring(0, Math.min(line.length(), PROGRESS_COLUMNS)));
      err.flush();
      showingProgress = true;
    }
  }

  synchronized void useJson() {
    json = true;
  }

  PrintStream helpStream() {
    return out;
  }

  synchronized void success() {
    finish(Map.of("ok", true));
    if (out.checkError()) {
      throw new CommandFailure(
          "cannot write to standard output; any change that was asked for has taken effect");
    }
  }

  /** Says why there is no result. A command that can do so throws {@link CommandFailure}. */
  public void failure(String message) {
    failure(message, Verdict.OTHER);
  }

  /** Has the JSON of the failure that must follow hold the fields of {@code value} too. */
  public synchronized void detailFailure(Object value) {
    details = value;
  }

  synchronized void failure(String message, Verdict verdict) {
    String line = TextLines.visible(message.strip().replaceAll("\\s*\\R\\s*", " "));
    finish(json ? Json.failure(details, line, verdict) : line);
    note("refloat: " + line);
  }

  private void finish(Object unlessPrinted) {
    if (!printed) {
      result(unlessPrinted, () -> "");
    }
    eraseProgress();
    out.flush();
  }

  private void eraseProgress() {
    if (showingProgress) {
      err.print(ERASE_LINE);
      err.flush();
      showingProgress = false;
    }
  }

  /** Apart, so that a command that prints text does not wait for Jackson to load. */
  private static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    static Object failure(Object details, String line, Verdict verdict) {
      return MAPPER
          .<ObjectNode>valueToTree(details)
          .put("error", line)
          .put("code", verdict.code())
          .put("effect", Verdict.word(verdict.effect()));
    }

    static String write(Object value) {
      try {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
