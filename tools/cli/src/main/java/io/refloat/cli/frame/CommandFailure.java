package io.refloat.cli.frame;

/** Ends a command with one line for the user, and a non-zero exit code. */
public final class CommandFailure extends RuntimeException {
  private final int exitCode;

  public CommandFailure(String line) {
    this(line, Commands.FAILED);
  }

  public CommandFailure(String line, int exitCode) {
    super(line);
    this.exitCode = exitCode;
  }

  public CommandFailure(String line, Throwable cause) {
    super(line, cause);
    this.exitCode = Commands.FAILED;
  }

  int exitCode() {
    return exitCode;
  }
}
