package io.refloat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.refloat.cli.frame.Commands;
import io.refloat.cli.frame.Output;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Function;

/** What one use of the command printed, and how it ended. */
public record Invocation(int exitCode, String out, String err) {
  /** Runs the command in this JVM. The nodes that it starts are real processes all the same. */
  public static Invocation inProcess(String... arguments) {
    return capture(Main::commands, () -> {}, arguments);
  }

  /** The same, but the command is held at its first output until {@code meanwhile} has run. */
  public static Invocation interruptedBy(Runnable meanwhile, String... arguments) {
    return capture(Main::commands, meanwhile, arguments);
  }

  /** The same, for a test that looks at how the output is written. */
  public static void printingTo(PrintStream out, String... arguments) {
    Main.commands(new Output(out, System.err, false)).execute(arguments);
  }

  /** The same for a command that is no part of refloat. */
  public static Invocation of(Object rootCommand, String... arguments) {
    return capture(output -> new Commands(rootCommand, List.of(), output), () -> {}, arguments);
  }

  private static Invocation capture(
      Function<Output, Commands> commands, Runnable atFirstOutput, String... arguments) {
    var out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (size() == 0) {
              atFirstOutput.run();
            }
            super.write(bytes, offset, length);
          }
        };
    var err = new ByteArrayOutputStream();
    var output =
        new Output(new PrintStream(out, true, UTF_8), new PrintStream(err, true, UTF_8), false);
    int exitCode = commands.apply(output).execute(arguments);
    return new Invocation(exitCode, out.toString(UTF_8), err.toString(UTF_8));
  }

  /** Standard output, which must be exactly one JSON value. */
  public JsonNode json() throws IOException {
    return new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(out);
  }
}
