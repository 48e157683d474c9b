package io.refloat.coordinator.detection;

import io.grpc.Status;
import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Server;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.HostingGrpc;
import java.time.Duration;
import java.util.Optional;

/**
 * Keeps one call open to a live server. Each reply is a sign of life that does not depend on the
 * server having found this coordinator; and when the process dies, the call breaks at once.
 */
final class Attendance {
  private static final int HOLD_MILLIS = 400;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Backoff RETRY = new Backoff(Duration.ofMillis(2), Duration.ofMillis(200));

  private final Term term;
  private final FailureDetector detector;
  private final Server server;
  private boolean hasAnswered;
  private int failures;

  Attendance(Term term, FailureDetector detector, Server server) {
    this.term = term;
    this.detector = detector;
    this.server = server;
  }

  void attend() {
    var request =
        AttendRequest.newBuilder()
            .setTo(term.addressee(server.incarnation()))
            .setWaitMillis(hasAnswered ? HOLD_MILLIS : 0)
            .build();
    term.call(server, HostingGrpc.getAttendMethod(), request, TIMEOUT, this::answered);
  }

  private void answered(
      Transaction<ClusterState, Change, Effect> transaction, Answer<AttendReply> answer) {
    if (!transaction.state().servers().isLiving(server.incarnation())) {
      return;
    }
    Optional<String> death = deathShownBy(answer);
    if (death.isPresent()) {
      RecoverServer.declareDead(transaction, server.incarnation(), death.get());
    } else if (answer instanceof Answer.Replied) {
      hasAnswered = true;
      failures = 0;
      detector.heard(server.incarnation());
      attend();
    } else {
      if (answer instanceof Answer.Failed(Throwable cause)
          && Status.fromThrowable(cause).getCode() == Status.Code.UNAVAILABLE) {
        detector.hungUp(server.incarnation());
      }
      transaction.after(RETRY.after(++failures), _ -> attend());
    }
  }

  private Optional<String> deathShownBy(Answer<AttendReply> answer) {
    return switch (answer) {
      case Answer.Replied(AttendReply reply) ->
          reply.getResigned() ? Optional.of("resigned") : Optional.empty();
      // The other meaning, that we have been deposed, is harmless: the verdict cannot be recorded.
      case Answer.Failed(Throwable cause)
          when Status.fromThrowable(cause).getCode() == Status.Code.FAILED_PRECONDITION ->
          Optional.of("another incarnation answers at its address");
      // Until it has answered, a refusal may be left over from the process that had the address.
      case Answer.Failed(Throwable cause) ->
          Network.refused(cause) && (hasAnswered || detector.isSuspect(server.incarnation()))
              ? Optional.of("its process is gone")
              : Optional.empty();
    };
  }
}
