package io.refloat.coordinator.detection;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.HostingGrpc;
import java.time.Duration;
import java.util.Optional;

/**
 * Keeps one call open to a live server. Each reply is a sign of life that does not depend on the
 * server having found this coordinator; and when the process dies, the call breaks at once.
 *
 * <p>The next is then refused. So it is behind a firewall that rejects, and a refusal is therefore
 * taken for a death only if other nodes are refused as well.
 *
 * <p>A firewall may also drop calls, and let the server's heartbeats out. If that lasts and no
 * other node reaches it either, its shards serve nobody.
 *
 * <p>A link with a wrong MTU passes these small calls, and no large write. So now and then a call
 * is padded. If that one is lost and the next small one is not, the size may be to blame.
 *
 * <p>A server that is far or busy may miss every timeout. So while calls fail, one more is kept
 * open for much longer, and its answer counts as any other.
 */
final class LivenessProbe {
  private static final Backoff RETRY = new Backoff(Duration.ofMillis(2), Duration.ofMillis(200));

  /**
   * A second of refusals, or a dozen of silence. They are counted, so that a pause of ours is one.
   */
  private static final int LASTING_FAILURES = 12;

  /** A server that takes longer is of no use to clients, whose calls it may also hold for 2 s. */
  private static final Duration LATEST_USEFUL_ANSWER = Limits.CALL_TIMEOUT.minusSeconds(2);

  /** More than a jumbo frame holds. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[10_000]);

  private final Term term;
  private final FailureDetector detector;
  private final Evictions evictions;
  private final ServerState server;

  /** Run once when a server that has been answering refuses, before anybody else is asked. */
  private final Runnable onRefusal;

  private boolean hasAnswered;
  private boolean hasRefused;
  private int failures;
  private boolean isWaitingLonger;
  private boolean isPadded;
  private boolean paddedWasLost;
  private long paddedNanos;

  LivenessProbe(
      Term term,
      FailureDetector detector,
      Evictions evictions,
      ServerState server,
      Runnable onRefusal) {
    this.onRefusal = onRefusal;
    this.evictions = evictions;
    this.term = term;
    this.detector = detector;
    this.server = server;
    this.paddedNanos = term.nanos() - term.timeouts().silence().toNanos();
  }

  void attend() {
    Duration timeout = term.timeouts().late();
    // A pause of the server's, on top of this hold, must still be shorter than the limit on
    // silence.
    long holdMillis = timeout.toMillis() * 2 / 5;
    boolean isAnswering = hasAnswered && failures == 0;
    isPadded = isAnswering && term.nanos() - paddedNanos >= term.timeouts().silence().toNanos();
    var request =
        AttendRequest.newBuilder()
            .setPadding(isPadded ? PADDING : ByteString.EMPTY)
            .setTo(term.addressee(server.incarnation()))
            .setWaitMillis(isAnswering && !isPadded ? (int) holdMillis : 0)
            .build();
    term.call(server, HostingGrpc.getAttendMethod(), request, timeout, this::answered);
  }

  private void answered(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CallResult<AttendReply> answer) {
    if (!transaction.state().servers().isLiving(server.incarnation())) {
      return;
    }
    Optional<DeathCause> death = deathShownBy(answer);
    if (death.isPresent()) {
      evict(transaction, death.get());
    } else if (answer instanceof CallResult.Replied) {
      hasAnswered = true;
      hasRefused = false;
      failures = 0;
      detector.answered(server.incarnation());
      judgeSize();
      attend();
    } else if (answer instanceof CallResult.Failed(Throwable cause)) {
      paddedWasLost |= isPadded;
      if (Status.fromThrowable(cause).getCode() == Status.Code.DEADLINE_EXCEEDED) {
        waitLonger();
      }
      failed(transaction, cause);
    }
  }

  private void waitLonger() {
    if (isWaitingLonger) {
      return;
    }
    isWaitingLonger = true;
    long sentNanos = term.nanos();
    term.call(
        server,
        HostingGrpc.getAttendMethod(),
        AttendRequest.newBuilder().setTo(term.addressee(server.incarnation())).build(),
        LATEST_USEFUL_ANSWER,
        (_, answer) -> {
          isWaitingLonger = false;
          // A prompt answer is left to the usual call, which must also judge the padded one.
          if (answer instanceof CallResult.Replied(AttendReply reply)
              && !reply.getResigned()
              && term.nanos() - sentNanos >= term.timeouts().late().toNanos()) {
            hasAnswered = true;
            failures = 0;
            paddedWasLost = false;
            detector.answered(server.incarnation());
          }
        });
  }

  private void judgeSize() {
    if (isPadded || paddedWasLost) {
      detector.setLargeCallLost(server.incarnation(), paddedWasLost);
    }
    paddedNanos = isPadded ? term.nanos() : paddedNanos;
    paddedWasLost = false;
  }

  private void failed(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Throwable cause) {
    boolean broken = Status.fromThrowable(cause).getCode() == Status.Code.UNAVAILABLE;
    boolean lasts = failures >= LASTING_FAILURES;
    detector.setHungUp(server.incarnation(), broken || lasts);
    boolean strands = lasts && hasShards(transaction);
    // Until it has answered, a brief refusal may be left over from the address's last process.
    boolean refuses =
        Network.refused(cause)
            && (hasAnswered || strands || detector.isSuspect(server.incarnation()));
    if (refuses && hasAnswered && !hasRefused) {
      hasRefused = true;
      onRefusal.run();
    }
    if (refuses || (strands && detector.isWalledOff(server.incarnation()))) {
      term.askOthersAbout(server, this::heardFromOthers);
    } else {
      retry(transaction);
    }
  }

  private void heardFromOthers(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CallResult<Network.Opinion> answer) {
    if (answer.equals(new CallResult.Replied<>(Network.Opinion.REFUSED))) {
      evict(transaction, DeathCause.PROCESS_GONE);
    } else if (answer.equals(new CallResult.Replied<>(Network.Opinion.UNKNOWN))
        && hasShards(transaction)
        && detector.isWalledOff(server.incarnation())) {
      evictions.evict(
          transaction, server.incarnation(), DeathCause.SILENT, "it answers nobody's calls");
    } else {
      retry(transaction);
    }
  }

  /** Without any, a server that cannot be called would only join and be evicted again. */
  private boolean hasShards(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    return !transaction.state().shardsOn(server.incarnation()).isEmpty();
  }

  private void retry(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(RETRY.after(++failures), _ -> attend());
  }

  private void evict(
      Transaction<ClusterState, ClusterChange, Effect> transaction, DeathCause cause) {
    evictions.evict(transaction, server.incarnation(), cause, "seen at " + server.address());
  }

  private static Optional<DeathCause> deathShownBy(CallResult<AttendReply> answer) {
    return switch (answer) {
      case CallResult.Replied(AttendReply reply) ->
          reply.getResigned()
              ? Optional.of(DeathCause.resignation(reply.getInternalError()))
              : Optional.empty();
      // The other meaning, that we have been deposed, is harmless: the verdict cannot be recorded.
      case CallResult.Failed(Throwable cause)
          when Status.fromThrowable(cause).getCode() == Status.Code.FAILED_PRECONDITION ->
          Optional.of(DeathCause.REPLACED);
      case CallResult.Failed<AttendReply> _ -> Optional.empty();
    };
  }
}
