package io.refloat.server.serving;

import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.shard.cells.SmallRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call's gets, and their answers so far. Closing it gives back the room that those took. */
final class GetBatch implements AutoCloseable {
  private static final Got FULL = Reads.refused(Refusals.REPLY_FULL);
  private static final Got LATE = Reads.refused(Refusals.OUT_OF_TIME);

  private final Reads reads;
  private final List<Get> gets;
  private final Admission room;

  // Guarded by this.
  private final @Nullable Got[] answers;
  private long bytes;
  private long roomTaken;

  GetBatch(Reads reads, ReadRequest request, Admission room) {
    this.reads = reads;
    this.room = room;
    gets = request.getGetsList();
    answers = new Got[gets.size()];
  }

  /**
   * Answers every get but those that need a turn. One that could not begin in time is refused: it
   * would be read alone, and goes faster by being asked again.
   */
  void readSmallOnes(SideBySide sideBySide, TimeLimit limit) {
    var mayWait = new ArrayList<Integer>();
    for (int i = 0; i < gets.size(); i++) {
      if (reads.mayWaitForStorage(gets.get(i))) {
        mayWait.add(i);
      } else if (limit.allows(i)) {
        readIfSmall(i);
      } else {
        keep(i, LATE);
      }
    }
    var attempts = mayWait.stream().<Runnable>map(i -> () -> readIfSmall(i)).toList();
    int begun = sideBySide.run(attempts, limit);
    mayWait.subList(begun, mayWait.size()).forEach(i -> keep(i, LATE));
  }

  private void readIfSmall(int index) {
    if (isFull()) {
      keep(index, FULL);
    } else {
      reads
          .getIfSmall(gets.get(index))
          .ifPresentOrElse(got -> keepIfThereIsRoom(index, got), this::noteLargeRow);
    }
  }

  /** It will fill that much of the reply, so a batch of large rows is not all tried in vain. */
  private synchronized void noteLargeRow() {
    bytes += SmallRead.MOST_BYTES;
  }

  private synchronized void keepIfThereIsRoom(int index, Got got) {
    if (isFull()) {
      keep(index, FULL);
    } else if (room.tryTake(got.getSerializedSize())) {
      roomTaken += got.getSerializedSize();
      keep(index, got);
    }
  }

  /**
   * Reads the rest, one after another, and so needs a turn. It has a reply's worth of bytes to
   * itself, or a large row could be put off for ever by the small ones that it comes with.
   */
  Reads.Unconfirmed<ReadReply> finish(TimeLimit limit) {
    long read = 0;
    int begun = 0;
    for (int index : unanswered()) {
      boolean full = read >= Reads.REPLY_BYTES;
      Got got = full ? FULL : limit.allows(begun++) ? reads.get(gets.get(index)) : LATE;
      read += got.getRow().getSerializedSize();
      keep(index, got);
    }
    return reply();
  }

  boolean isAnswered() {
    return unanswered().isEmpty();
  }

  /** Refuses whatever is still unanswered. */
  synchronized Reads.Unconfirmed<ReadReply> reply() {
    var all = new ArrayList<Got>(answers.length);
    for (Got got : answers) {
      all.add(got != null ? got : Reads.refused(Refusals.WAITED_TOO_LONG));
    }
    return reads.replyOf(all);
  }

  private synchronized List<Integer> unanswered() {
    var indexes = new ArrayList<Integer>();
    for (int i = 0; i < answers.length; i++) {
      if (answers[i] == null) {
        indexes.add(i);
      }
    }
    return indexes;
  }

  private synchronized boolean isFull() {
    return bytes >= Reads.REPLY_BYTES;
  }

  private synchronized void keep(int index, Got got) {
    answers[index] = got;
    bytes += got.getRow().getSerializedSize();
  }

  @Override
  public synchronized void close() {
    room.giveBack(roomTaken);
  }
}
