package io.refloat.cli;

import io.refloat.cli.frame.Commands;
import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Output;

/**
 * Run once by each build, so that the JVM can record which classes commands and nodes load, and
 * keep them ready in its start-up cache.
 */
final class Rehearsal {
  private Rehearsal() {}

  public static void main(String[] arguments) {
    Logging.forCommand();
    execute("--help");
    execute("status", "--json", "--cluster", "127.0.0.1:1");
    System.exit(0);
  }

  private static void execute(String... arguments) {
    new Commands(new Main(), Output.standard()).execute(arguments);
  }
}
