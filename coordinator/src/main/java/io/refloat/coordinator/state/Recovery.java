package io.refloat.coordinator.state;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far the recovery of a dead server has come.
 *
 * @param orphans the shards that it had when it was declared dead
 * @param parts of its log that have been split, until their pieces are handed to the shards
 */
public record Recovery(
    Incarnation incarnation,
    String server,
    String cause,
    List<ShardId> orphans,
    List<SplitPart> parts,
    long logBytes,
    Stage stage,
    Times times) {
  public Recovery {
    orphans = List.copyOf(orphans);
    parts = List.copyOf(parts);
  }

  /** A recovery only ever goes down this list. */
  public enum Stage {
    FENCING,
    SPLITTING,
    REOPENING,
    ENDED
  }

  /** When each stage was reached, in microseconds of the wall clock, or 0. Only for display. */
  public record Times(long detected, long fenced, long split, long opened) {}

  /** Whether the dead server's log holds edits that no shard refers to yet. */
  public boolean needsLog() {
    return stage == Stage.FENCING || stage == Stage.SPLITTING;
  }

  static Recovery begun(Server dead, String cause, List<ShardId> orphans, long micros) {
    var times = new Times(micros, 0, 0, 0);
    return new Recovery(
        dead.incarnation(), dead.name(), cause, orphans, List.of(), 0, Stage.FENCING, times);
  }

  Recovery fenced(long micros) {
    return in(Stage.SPLITTING, parts, new Times(times.detected, micros, 0, 0));
  }

  /** There is nothing to split, so the shards reopen at once. */
  Recovery bequeathed(long tailBytes, long micros) {
    var reached = new Times(times.detected, micros, micros, 0);
    return new Recovery(
        incarnation, server, cause, orphans, parts, tailBytes, Stage.REOPENING, reached);
  }

  Recovery with(SplitPart part) {
    List<SplitPart> inOrder =
        Stream.concat(parts.stream(), Stream.of(part))
            .sorted(Comparator.comparingLong(SplitPart::first))
            .toList();
    return new Recovery(
        incarnation, server, cause, orphans, inOrder, logBytes + part.logBytes(), stage, times);
  }

  Recovery split(long micros) {
    return in(Stage.REOPENING, List.of(), new Times(times.detected, times.fenced, micros, 0));
  }

  Recovery ended(long micros) {
    return in(Stage.ENDED, parts, new Times(times.detected, times.fenced, times.split, micros));
  }

  private Recovery in(Stage next, List<SplitPart> partsLeft, Times reached) {
    return new Recovery(incarnation, server, cause, orphans, partsLeft, logBytes, next, reached);
  }
}
