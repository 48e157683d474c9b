package io.refloat.server.inheritance;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.model.Inheritance;
import io.refloat.shard.model.InheritedRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Turns the bequests of one command into what a shard is opened with. For any thread. */
public final class Inheritances {
  private final Map<Long, Gathering> byDeadServer;

  /**
   * All that one shard inherits.
   *
   * @param bytes of log that it must replay
   * @param edits in those bytes
   */
  public record Share(List<Inheritance> inheritances, long bytes, long edits) {
    /** The size of the runs, which are read where they lie and not replayed. */
    public long runBytes() {
      return inheritances.stream()
          .flatMap(inheritance -> inheritance.runs().stream())
          .mapToLong(run -> run.outline().bytes())
          .sum();
    }
  }

  Inheritances(Map<Long, Gathering> byDeadServer) {
    this.byDeadServer = byDeadServer;
  }

  /** Waits for the logs that one shard's bequests are in, and for no other. Throws if one fails. */
  public Share await(List<Bequest> bequests) throws InterruptedException {
    var inheritances = new ArrayList<Inheritance>();
    long bytes = 0;
    long edits = 0;
    for (Bequest bequest : bequests) {
      List<InheritedRun> runs = gatheringOf(bequest).runsOf(bequest);
      Tail tail = gatheringOf(bequest).await(bequest.epoch());
      inheritances.add(
          new Inheritance(
              bequest.epoch(), bequest.range(), bequest.flushedThrough(), runs, tail.contents()));
      bytes += tail.bytes();
      edits += tail.edits();
    }
    return new Share(inheritances, bytes, edits);
  }

  /** Must be called for each shard, when its replay begins or it is clear that it never will. */
  public void letGo(List<Bequest> bequests) {
    bequests.forEach(bequest -> gatheringOf(bequest).letGo(bequest.epoch()));
  }

  private Gathering gatheringOf(Bequest bequest) {
    return requireNonNull(byDeadServer.get(bequest.log().incarnation()));
  }
}
