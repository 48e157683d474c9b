package io.refloat.cli.frame;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ends a command with one line for the user, and a non-zero exit code. */
public final class CommandFailure extends RuntimeException {
  private final int exitCode;
  private final transient @Nullable Verdict verdict;

  public CommandFailure(String line) {
    this(line, Commands.FAILED);
  }

  public CommandFailure(String line, int exitCode) {
    this(line, null, exitCode, null);
  }

  /** It has the verdict of its cause. */
  public CommandFailure(String line, Throwable cause) {
    this(line, cause, Commands.FAILED, null);
  }

  public CommandFailure(String line, Verdict verdict) {
    this(line, null, Commands.FAILED, verdict);
  }

  public CommandFailure(String line, Throwable cause, Verdict verdict) {
    this(line, cause, Commands.FAILED, verdict);
  }

  private CommandFailure(
      String line, @Nullable Throwable cause, int exitCode, @Nullable Verdict verdict) {
    super(line, cause);
    this.exitCode = exitCode;
    this.verdict = verdict;
  }

  /** For what is wrong with a command that has changed nothing yet. */
  public static CommandFailure invalid(String line) {
    return new CommandFailure(line, Verdict.INVALID);
  }

  int exitCode() {
    return exitCode;
  }

  Optional<Verdict> verdict() {
    return Optional.ofNullable(verdict);
  }
}
