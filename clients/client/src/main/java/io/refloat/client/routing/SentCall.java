package io.refloat.client.routing;

import io.refloat.protocol.data.Progress;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** A call that is on its way, and which of its attempts the parts of its reply have answered. */
final class SentCall {
  final ServerBatcher.Call call;
  final long sentNanos;

  /** When the network will long have said what became of it, unless it has lost that news. */
  private long overdueNanos;

  private boolean isDoubted;
  private boolean isLost;

  private final BitSet answered = new BitSet();
  private boolean heardOf;

  SentCall(ServerBatcher.Call call, long sentNanos) {
    this.call = call;
    this.sentNanos = sentNanos;
  }

  void expectBy(long nanos) {
    overdueNanos = nanos;
    isDoubted = false;
  }

  /** Its next part may have been dropped, so it is overdue by then at the latest. */
  void doubt(long nanos) {
    overdueNanos = overdueNanos - nanos < 0 ? overdueNanos : nanos;
    isDoubted = true;
  }

  boolean isDoubted() {
    return isDoubted;
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - overdueNanos > 0;
  }

  boolean isLost() {
    return isLost;
  }

  /** Whether any part has come. If one has, the request has certainly arrived. */
  boolean isHeardOf() {
    return heardOf;
  }

  /** Gives each answer in a part to {@code taker}. Returns false if the part makes no sense. */
  boolean take(RequestKind.Reply part, BiConsumer<Attempt, RequestKind.Answer> taker) {
    Progress progress = part.progress();
    List<Attempt> attempts = call.attempts();
    boolean whole = progress.getIndexesCount() == 0 && progress.getTicket() == 0;
    if (part.answers().size() != (whole ? attempts.size() : progress.getIndexesCount())) {
      return false;
    }
    hear();

    if (progress.getCreditBytes() > 0) {
      call.lanes().get(0).setCredit(progress.getCreditBytes());
    }
    for (int i = 0; i < part.answers().size(); i++) {
      int index = whole ? i : progress.getIndexes(i);
      if (index < 0 || index >= attempts.size() || answered.get(index)) {
        return false;
      }
      taker.accept(end(index), part.answers().get(i));
    }
    return progress.getTicket() != 0 || answered.cardinality() == attempts.size();
  }

  List<Attempt> unanswered() {
    return IntStream.range(0, call.attempts().size())
        .filter(index -> !answered.get(index))
        .mapToObj(call.attempts()::get)
        .toList();
  }

  /** Nothing more will be heard. Returns the attempts that have had no answer. */
  List<Attempt> lose() {
    isLost = true;
    hear();

    List<Attempt> lost = unanswered();
    answered.set(0, call.attempts().size());
    lost.forEach(attempt -> attempt.lane().ended(attempt));
    return lost;
  }

  private void hear() {
    if (!heardOf) {
      heardOf = true;
      call.lanes().forEach(SendQueue::callHeardOf);
    }
  }

  private Attempt end(int index) {
    answered.set(index);
    Attempt attempt = call.attempts().get(index);
    attempt.lane().ended(attempt);
    return attempt;
  }
}
