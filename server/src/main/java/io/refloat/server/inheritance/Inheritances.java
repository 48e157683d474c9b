package io.refloat.server.inheritance;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.file.HotBlocks;
import io.refloat.shard.model.Inheritance;
import io.refloat.shard.model.InheritedRun;
import io.refloat.shard.model.RunOutline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Turns the bequests of one command into what a shard is opened with. For any thread. */
public final class Inheritances {
  private final Map<Long, Gathering> byDeadServer;

  /**
   * All that one shard inherits.
   *
   * @param bytes of log that it must replay
   * @param edits in those bytes
   * @param hotLists each reads which blocks were hot under one earlier owner
   */
  public record Share(
      List<Inheritance> inheritances,
      long bytes,
      long edits,
      List<Supplier<List<HotBlocks.Batch>>> hotLists) {
    /** The size of the runs, which are read where they lie and not replayed. */
    public long runBytes() {
      return outlines().mapToLong(RunOutline::bytes).sum();
    }

    /** The size of what is read in order to open the runs. */
    public long runTailBytes() {
      return outlines().mapToLong(RunOutline::tailBytes).sum();
    }

    private Stream<RunOutline> outlines() {
      return inheritances.stream().flatMap(it -> it.runs().stream()).map(InheritedRun::outline);
    }
  }

  Inheritances(Map<Long, Gathering> byDeadServer) {
    this.byDeadServer = byDeadServer;
  }

  /** Waits for the logs that one shard's bequests are in, and for no other. Throws if one fails. */
  public Share await(List<Bequest> bequests) throws InterruptedException {
    var inheritances = new ArrayList<Inheritance>();
    var hotLists = new ArrayList<Supplier<List<HotBlocks.Batch>>>();
    long bytes = 0;
    long edits = 0;
    for (Bequest bequest : bequests) {
      List<InheritedRun> runs = gatheringOf(bequest).runsOf(bequest);
      gatheringOf(bequest).hotBlocksOf(bequest).ifPresent(hotLists::add);
      Tail tail = gatheringOf(bequest).await(bequest.epoch());
      TailReader contents = tail.contents();
      inheritances.add(
          new Inheritance(
              bequest.epoch(),
              bequest.range(),
              bequest.flushedThrough(),
              runs,
              contents,
              tail.bufferBytes(),
              contents::again,
              bequest.log().hasHoles(),
              gatheringOf(bequest).lostRuns()));
      bytes += tail.bytes();
      edits += tail.edits();
    }
    return new Share(inheritances, bytes, edits, hotLists);
  }

  /** Must be called for each shard, when its replay has ended or will never begin. */
  public void letGo(List<Bequest> bequests) {
    bequests.forEach(bequest -> gatheringOf(bequest).letGo(bequest.epoch()));
  }

  private Gathering gatheringOf(Bequest bequest) {
    return requireNonNull(byDeadServer.get(bequest.log().incarnation()));
  }
}
