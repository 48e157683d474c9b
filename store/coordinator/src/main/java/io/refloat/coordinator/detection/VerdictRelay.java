package io.refloat.coordinator.detection;

import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.runner.RunnerStatus;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.silence.SilenceGrpc;
import io.refloat.protocol.silence.SilenceReport;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Tells the active coordinator of a standby's verdicts on racks. The active one has the busiest
 * link of all, and may be too deaf to reach a verdict itself. For any thread.
 */
public final class VerdictRelay implements AutoCloseable {
  /** It takes the word only while it does not hear the rack, which late echoes may put off. */
  private static final int ROUNDS_BETWEEN_CALLS = 3;

  private final Environment environment;
  private final Network network;
  private final Timeouts timeouts;
  private final SilenceFeed silence;
  private final Supplier<RunnerStatus> status;
  private final AtomicBoolean isTelling = new AtomicBoolean();
  private volatile boolean closed;

  public VerdictRelay(
      Environment environment,
      Network network,
      Timeouts timeouts,
      SilenceFeed silence,
      Supplier<RunnerStatus> status) {
    this.environment = environment;
    this.network = network;
    this.timeouts = timeouts;
    this.silence = silence;
    this.status = status;
    silence.subscribe(_ -> tellIfDue());
  }

  @Override
  public void close() {
    closed = true;
  }

  private void tellIfDue() {
    SilentNodes silent = silence.current();
    RunnerStatus now = status.get();
    if (closed
        || silent.lostRacks().isEmpty()
        || now.active()
        || now.activeName().isEmpty()
        || silent.suspected().contains(now.activeName())
        || isTelling.getAndSet(true)) {
      return;
    }
    var verdict = SilenceReport.newBuilder().addAllLostRacks(silent.lostRacks()).build();
    Address active = Address.parse(now.activeName());
    environment.start(
        "tell-verdict",
        () -> network.call(active, SilenceGrpc.getReportMethod(), verdict, timeouts.late()));
    environment.after(
        timeouts.probeInterval().multipliedBy(ROUNDS_BETWEEN_CALLS),
        () -> {
          isTelling.set(false);
          tellIfDue();
        });
  }
}
