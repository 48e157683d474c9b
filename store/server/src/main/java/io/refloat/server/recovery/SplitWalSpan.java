package io.refloat.server.recovery;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.edit.EditScanner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One stretch of a fenced log in memory, grouped by epoch. An epoch nearly always has one heir, so
 * a group is dropped as soon as it has been handed over.
 */
final class SplitWalSpan {
  private final long stoppedAt;

  // Guarded by this.
  private final Map<Long, EditBuffer> groups;
  private final Set<Long> handedOver = new HashSet<>();
  private long bytes;

  /** Collects the entries of a stretch, on one thread. */
  static final class Builder {
    private static final int RECENT_BITS = 12;

    private final Map<Long, EditBuffer> groups = new HashMap<>();

    /** By a hash of the epoch. Looking in the map would box a number for each edit. */
    private final @Nullable EditBuffer[] recent = new EditBuffer[1 << RECENT_BITS];

    /** Adds the next entry, checking each edit's checksum. */
    void add(byte[] entry) {
      for (var edit = new EditScanner(ByteBuffer.wrap(entry)); edit.next(); ) {
        groupOf(edit.epoch()).add(edit);
      }
    }

    private EditBuffer groupOf(long epoch) {
      int slot = (int) ((epoch * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - RECENT_BITS));
      EditBuffer group = recent[slot];
      if (group == null || group.epoch() != epoch) {
        group = groups.computeIfAbsent(epoch, EditBuffer::new);
        recent[slot] = group;
      }
      return group;
    }

    SplitWalSpan build(long stoppedAt) {
      return new SplitWalSpan(groups, stoppedAt);
    }
  }

  private SplitWalSpan(Map<Long, EditBuffer> groups, long stoppedAt) {
    this.stoppedAt = stoppedAt;
    this.groups = groups;
    bytes = groups.values().stream().mapToLong(EditBuffer::bytes).sum();
  }

  /** The memory that is still held. */
  synchronized long bytes() {
    return bytes;
  }

  /** Whether no other heir can have edits here. */
  synchronized boolean isAllAskedFor(EditQuery wanted) {
    return wanted.flushedThrough().keySet().containsAll(groups.keySet());
  }

  synchronized boolean stillHas(EditQuery wanted) {
    return (stoppedAt == EditAnswer.WHOLE || wanted.mayStopEarly())
        && wanted.flushedThrough().keySet().stream().noneMatch(handedOver::contains);
  }

  /** A group for each wanted epoch that has unflushed edits here, unless one is no longer here. */
  synchronized Optional<EditAnswer> take(EditQuery wanted) {
    if (!stillHas(wanted)) {
      return Optional.empty();
    }
    var found = new ArrayList<EditBuffer>();
    wanted
        .flushedThrough()
        .forEach(
            (epoch, flushed) -> {
              EditBuffer group = groups.get(epoch);
              if (group != null && group.lastCounter() > flushed) {
                found.add(group);
              }
            });
    found.sort(Comparator.comparingLong(EditBuffer::editBytes));
    var taken = new ArrayList<EditGroup>();
    long allowance = wanted.allowanceBytes();
    for (EditBuffer group : found) {
      allowance -= group.editBytes();
      long flushed = requireNonNull(wanted.flushedThrough().get(group.epoch()));
      long edits = Math.min(group.edits(), group.lastCounter() - flushed);
      taken.add(
          allowance < 0
              ? new EditGroup(group.epoch(), edits, group.editBytes(), List.of())
              : handOver(group, edits));
    }
    return Optional.of(new EditAnswer(taken, stoppedAt));
  }

  /** Hands over the last {@code edits} of a group. */
  private EditGroup handOver(EditBuffer group, long edits) {
    groups.remove(group.epoch());
    handedOver.add(group.epoch());
    bytes -= group.bytes();
    List<ByteBuffer> chunks = group.drain();
    long flushed = group.edits() - edits;
    for (ByteBuffer chunk : chunks) {
      for (var edit = new EditScanner(chunk); flushed > 0 && edit.next(); flushed--) {
        chunk.position(edit.offset() + edit.length());
      }
    }
    chunks.removeIf(chunk -> !chunk.hasRemaining());
    long length = chunks.stream().mapToLong(ByteBuffer::remaining).sum();
    return new EditGroup(group.epoch(), edits, length, chunks);
  }
}
