package io.refloat.cli.run;

import io.refloat.environment.Timeouts;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The base values of {@link Timeouts}. Every role takes all of them, so one set fits any node. */
final class TimeoutOptions {
  @Option(
      names = "--silence-ms",
      paramLabel = "N",
      description =
          "How long a node may be silent before it counts as dead. Give every node the same"
              + " limits on time (${DEFAULT-VALUE}).")
  private long silence = Timeouts.DEFAULT.silence().toMillis();

  @Option(
      names = "--takeover-ms",
      paramLabel = "N",
      description =
          "How long the active coordinator may be silent before a standby takes over"
              + " (${DEFAULT-VALUE}).")
  private long takeover = Timeouts.DEFAULT.takeover().toMillis();

  @Option(
      names = "--stall-ms",
      paramLabel = "N",
      description =
          "How long a node that still answers may fail at work that its peers manage, such as"
              + " writing its log (${DEFAULT-VALUE}).")
  private long stall = Timeouts.DEFAULT.stall().toMillis();

  @Option(
      names = "--call-ms",
      paramLabel = "N",
      description = "How long one try at a call between nodes may take (${DEFAULT-VALUE}).")
  private long call = Timeouts.DEFAULT.call().toMillis();

  @Option(
      names = "--open-ms",
      paramLabel = "N",
      description =
          "How long an open may stand still before another server is given the shard (${DEFAULT-VALUE}).")
  private long open = Timeouts.DEFAULT.open().toMillis();

  @Option(
      names = "--lag-ms",
      paramLabel = "N",
      description =
          "How far one copy of a log may fall behind the others before its writer leaves it. Other"
              + " waits for a slow file node are in proportion (${DEFAULT-VALUE}).")
  private long lag = Timeouts.DEFAULT.lag().toMillis();

  Timeouts get() {
    return new Timeouts(
        Duration.ofMillis(silence),
        Duration.ofMillis(takeover),
        Duration.ofMillis(stall),
        Duration.ofMillis(call),
        Duration.ofMillis(open),
        Duration.ofMillis(lag));
  }
}
