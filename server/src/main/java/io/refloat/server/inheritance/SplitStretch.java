package io.refloat.server.inheritance;

import static java.util.Objects.requireNonNull;

import io.refloat.server.recovery.PieceBuffer;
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

/**
 * One stretch of a fenced log in memory, grouped by epoch. An epoch nearly always has one heir, so
 * a group is dropped as soon as it has been handed over.
 */
final class SplitStretch {
  // Guarded by this, once it has been built.
  private final Map<Long, PieceBuffer> groups = new HashMap<>();
  private final Set<Long> handedOver = new HashSet<>();
  private long bytes;

  /** Adds the next entry, checking each edit's checksum. Only before any other method is used. */
  void add(byte[] entry) {
    for (var edit = new EditScanner(ByteBuffer.wrap(entry)); edit.next(); ) {
      bytes += groups.computeIfAbsent(edit.epoch(), epoch -> new PieceBuffer(epoch, 0)).offer(edit);
    }
  }

  /** The memory that is still held. */
  synchronized long bytes() {
    return bytes;
  }

  synchronized boolean stillHas(Wanted wanted) {
    return wanted.flushedThrough().keySet().stream().noneMatch(handedOver::contains);
  }

  /** A group for each wanted epoch that has unflushed edits here, unless one is no longer here. */
  synchronized Optional<List<EditGroup>> take(Wanted wanted) {
    if (!stillHas(wanted)) {
      return Optional.empty();
    }
    var found = new ArrayList<PieceBuffer>();
    wanted
        .flushedThrough()
        .forEach(
            (epoch, flushed) -> {
              PieceBuffer group = groups.get(epoch);
              if (group != null && group.lastCounter() > flushed) {
                found.add(group);
              }
            });
    found.sort(Comparator.comparingLong(PieceBuffer::editBytes));
    var taken = new ArrayList<EditGroup>();
    long allowance = wanted.allowanceBytes();
    for (PieceBuffer group : found) {
      allowance -= group.editBytes();
      long flushed = requireNonNull(wanted.flushedThrough().get(group.epoch()));
      long edits = Math.min(group.edits(), group.lastCounter() - flushed);
      taken.add(
          allowance < 0
              ? new EditGroup(group.epoch(), edits, group.editBytes(), null)
              : handOver(group, edits));
    }
    return Optional.of(taken);
  }

  /** Hands over the last {@code edits} of a group. */
  private EditGroup handOver(PieceBuffer group, long edits) {
    groups.remove(group.epoch());
    handedOver.add(group.epoch());
    bytes -= group.bytes();
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(group.editBytes()));
    group.drain().forEach(content::put);
    var flushed = new EditScanner(content.flip());
    for (long left = group.edits() - edits; left > 0 && flushed.next(); left--) {
      content.position(flushed.offset() + flushed.length());
    }
    return new EditGroup(group.epoch(), edits, content.remaining(), content);
  }
}
