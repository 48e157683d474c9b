package io.refloat.cli.frame;

/** Ends a command with one line for the user, and a non-zero exit code. */
public final class CommandFailure extends RuntimeException {
  public CommandFailure(String line) {
    super(line);
  }

  public CommandFailure(String line, Throwable cause) {
    super(line, cause);
  }
}
