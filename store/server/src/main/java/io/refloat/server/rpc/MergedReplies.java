package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.rpc.MergedWrites.Member;
import io.refloat.shard.budget.MemoryMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Deals the answers of {@link MergedWrites} out to its calls. Nearly all are answered whole and at
 * once. A call gets a {@link PendingCall} only when one of its changes is put off, or the log is so
 * slow that its caller must hear of it first. So it waits for no other call's shard or read.
 */
final class MergedReplies implements AnswerSink<Outcome> {
  /** What the door does for the calls of one admission. */
  interface Door {
    Progress progress();

    /** Notes a call that is being answered whole. */
    void count(ArrivedCall<WriteRequest, Outcome, WriteReply> call, WriteReply reply, long nanos);

    /** The result runs {@code release} once it has ended. */
    PendingCall<Outcome, WriteReply> answerInParts(
        ArrivedCall<WriteRequest, Outcome, WriteReply> call, Runnable release);

    /** All the calls have ended. */
    void release();
  }

  private record Encoded(WriteReply message, ByteString bytes) {
    static Encoded of(Member member, List<Outcome> outcomes, Progress progress) {
      WriteReply message = member.call.operations().reply(outcomes, progress);
      return new Encoded(message, message.toByteString());
    }
  }

  private final MergedWrites writes;
  private final Door door;
  private final Environment environment;
  private final AtomicInteger unended;
  private volatile Environment.@Nullable Alarm hold;

  MergedReplies(MergedWrites writes, Door door, Environment environment) {
    this.writes = writes;
    this.door = door;
    this.environment = environment;
    unended = new AtomicInteger(writes.members.size());
  }

  /** As {@link PendingCall#keepCallerWaiting}. Called before anything is answered. */
  void keepCallersWaiting(EqualAlarms afterHold) {
    hold = afterHold.set(() -> writes.members.forEach(this::takeAside));
  }

  @Override
  public void putOff(List<Integer> indexes) {
    indexes.forEach(index -> takeAside(writes.memberOf(index)));
  }

  /** Each change asks that of its own call, as it begins. */
  @Override
  public boolean isOver() {
    return false;
  }

  /** Outcomes hold none of what was read for them. A call's changes are next to each other. */
  @Override
  public void answer(List<Integer> indexes, List<Outcome> values, MemoryMeter meter) {
    meter.close();
    Progress progress = door.progress();
    long now = environment.nanos();
    int ended = 0;
    Encoded usual = null; // most calls are one put, and have the same reply
    for (int from = 0, to; from < indexes.size(); from = to) {
      Member member = writes.memberOf(indexes.get(from));
      to = from + 1;
      while (to < indexes.size() && writes.memberOf(indexes.get(to)).equals(member)) {
        to++;
      }
      List<Outcome> own = to == from + 1 ? List.of(values.get(from)) : values.subList(from, to);
      PendingCall<Outcome, WriteReply> pending = noteAnswered(member, own.size());
      if (pending == null) {
        Encoded reply = usual;
        if (own.size() > 1 || !ReplyWire.isPlainlyApplied(own.getFirst())) {
          reply = Encoded.of(member, own, progress);
        } else if (reply == null) {
          reply = Encoded.of(member, own, progress);
          usual = reply;
        }
        door.count(member.call, reply.message, now);
        member.call.reply().handOver(reply.message, reply.bytes);
        ended++;
      } else {
        var ownIndexes = new ArrayList<>(indexes.subList(from, to));
        ownIndexes.replaceAll(index -> index - member.first);
        pending.answer(ownIndexes, own, meter);
      }
    }
    noteEnded(ended);
  }

  /** Null if that was all of a call that is answered whole. */
  private synchronized @Nullable PendingCall<Outcome, WriteReply> noteAnswered(
      Member member, int changes) {
    PendingCall<Outcome, WriteReply> pending = member.inParts;
    member.unanswered -= changes;
    if (pending != null && member.unanswered > 0) {
      pending.expectAnotherGroup();
    }
    return pending;
  }

  /**
   * From here on its {@link PendingCall} expects one more group, until none of its changes is left.
   */
  private synchronized void takeAside(Member member) {
    if (member.inParts == null && member.unanswered > 0) {
      PendingCall<Outcome, WriteReply> pending =
          door.answerInParts(member.call, () -> noteEnded(1));
      member.inParts = pending;
      pending.sayAtWorkSoon();
    }
  }

  private void noteEnded(int calls) {
    if (calls > 0 && unended.addAndGet(-calls) == 0) {
      Environment.Alarm alarm = hold;
      if (alarm != null) {
        alarm.cancel();
      }
      door.release();
    }
  }
}
