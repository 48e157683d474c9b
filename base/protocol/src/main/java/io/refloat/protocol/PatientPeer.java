package io.refloat.protocol;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A client's second connection to a server, for patient writes. The server reads it only on its
 * {@link Beat}, so nothing else may use it. Thread-safe.
 */
final class PatientPeer {
  /** Calls that take longer are lost, and made again. Its descriptor is wanted. */
  private static final Duration LAST_CALLS = Duration.ofMillis(500);

  final PeerCalls calls;

  private final SecondPath path;
  private final Consumer<PatientPeer> forget;
  private final Runnable giveWay = this::giveWay;

  /** {@code forget} must see that it gets no further call. */
  PatientPeer(SecondPath path, StandingStreams streams, Consumer<PatientPeer> forget) {
    this.path = path;
    this.forget = forget;
    calls = new PeerCalls(path.channel(), streams, path::noteHeard);
    SecondConnections.OF_THE_PROCESS.addSecond(giveWay);
  }

  /** Asking the channel is dear, so that is done only after a call has failed. */
  boolean isUsable() {
    if (calls.hasFailed && path.isUsable()) {
      calls.hasFailed = false;
    }
    return !calls.hasFailed;
  }

  /** See {@link Network#disregardCallsTo}. */
  void disregardCalls() {
    calls.disregardSharedCalls();
    path.disregard();
  }

  /** For one whose network has closed. */
  void uncount() {
    SecondConnections.OF_THE_PROCESS.removeSecond(giveWay);
  }

  private void giveWay() {
    forget.accept(this);
    Environment.system().after(LAST_CALLS, path::close);
  }
}
