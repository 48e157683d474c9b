package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.shard.file.ReadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes of several small calls, as the items of one. It is filled by one thread, and does not
 * change once it has been admitted.
 */
final class MergedWrites implements Changes {
  /** One of the calls. */
  static final class Member {
    final ArrivedCall<WriteRequest, Outcome, WriteReply> call;

    /** The index of its first change among all. */
    final int first;

    final int count;

    /** Null unless it is answered in parts. Set under the lock of {@link MergedReplies}. */
    volatile @Nullable PendingCall<Outcome, WriteReply> inParts;

    /** Guarded by that lock too. */
    int unanswered;

    private Member(ArrivedCall<WriteRequest, Outcome, WriteReply> call, int first) {
      this.call = call;
      this.first = first;
      count = call.operations().count();
      unanswered = count;
    }

    private boolean isAbandoned() {
      PendingCall<Outcome, WriteReply> pending = inParts;
      return pending == null ? call.reply().sent().isDone() : pending.isOver();
    }
  }

  final ArrayList<Member> members = new ArrayList<>();

  private final Member[] memberOfItem = new Member[MOST_IN_A_SMALL_CALL];
  private final Item[] items = new Item[MOST_IN_A_SMALL_CALL];
  private final int[] bytesOfItem = new int[MOST_IN_A_SMALL_CALL];
  private final Origin.Builder origin = Origin.newBuilder();
  private int count;
  private long parts;
  private long offered;
  private long wireBytes;
  private long heapBytes;

  /** False, with nothing changed, if together they would no longer be a small call. */
  boolean tryAdd(ArrivedCall<WriteRequest, Outcome, WriteReply> call) {
    RowOperations<Outcome, WriteReply> changes = call.operations();
    long moreParts = changes.parts();
    int moreBytes = call.request().getSerializedSize();
    if (count + parts + changes.count() + moreParts > MOST_IN_A_SMALL_CALL
        || wireBytes + moreBytes > ReadScope.MOST_BRIEF_BYTES) {
      return false;
    }
    var member = new Member(call, count);
    members.add(member);
    Origin own = call.request().getOrigin();
    for (int index = 0; index < member.count; index++, count++) {
      memberOfItem[count] = member;
      items[count] = changes.item(index);
      bytesOfItem[count] = changes.bytesWritten(index);
      origin.addWaited(index < own.getWaitedCount() ? own.getWaited(index) : 0);
    }
    offered += Integer.toUnsignedLong(own.getOffered());
    parts += moreParts;
    wireBytes += moreBytes;
    heapBytes += call.heapBytes();
    return true;
  }

  Member memberOf(int index) {
    return memberOfItem[index];
  }

  List<WriteRequest> requests() {
    var requests = new ArrayList<WriteRequest>(members.size());
    for (int i = 0; i < members.size(); i++) {
      requests.add(members.get(i).call.request());
    }
    return requests;
  }

  /** What all the clients say of their waits and their demand. */
  Origin origin() {
    return origin.setOffered(Math.clamp(offered, 0, Integer.MAX_VALUE)).build();
  }

  long wireBytes() {
    return wireBytes;
  }

  long heapBytes() {
    return heapBytes;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public long parts() {
    return parts;
  }

  @Override
  public Item item(int index) {
    return items[index];
  }

  @Override
  public @Nullable ByteString rowOf(int index) {
    return items[index].orderKey();
  }

  @Override
  public int bytesWritten(int index) {
    return bytesOfItem[index];
  }

  @Override
  public boolean isPatient() {
    return true;
  }

  @Override
  public Supplier<Outcome> begin(int index, ReadScope scope) {
    Member member = memberOfItem[index];
    return member.isAbandoned()
        ? () -> refused(RequestRefusals.TOO_LATE)
        : member.call.operations().begin(index - member.first, scope);
  }

  /** What follows a change's beginning is the same for every small call. */
  private RowOperations<Outcome, WriteReply> any() {
    return members.getFirst().call.operations();
  }

  @Override
  public CompletableFuture<List<Outcome>> finish(List<Supplier<Outcome>> begun) {
    return any().finish(begun);
  }
}
