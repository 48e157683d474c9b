package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --clients}, for the drills that offer a live load. */
final class ClientsOption {
  /** Each has its own connection to every server, and its own copy of the map. */
  private static final int MOST = 2_000;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "So many clients in this process share the live load evenly. Default: 1.")
  private @Nullable Integer given;

  boolean isGiven() {
    return given != null;
  }

  int get() {
    int count = Objects.requireNonNullElse(given, 1);
    if (count < 1 || count > MOST) {
      throw new CommandFailure("--clients is from 1 to " + MOST + ", not " + count);
    }
    return count;
  }
}
