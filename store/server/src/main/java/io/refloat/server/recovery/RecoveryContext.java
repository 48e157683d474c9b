package io.refloat.server.recovery;

import io.refloat.environment.StragglerRule;
import io.refloat.protocol.Network;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * One incarnation, as far as it inherits shards.
 *
 * @param stretches its own splitter, which is all that it needs
 */
public record RecoveryContext(
    long incarnation,
    Lifetime lifetime,
    Network network,
    SharedStorage storage,
    WalSplitter stretches,
    Memory memory,
    PreparedCheckpoints prepared,
    StragglerRule stragglers,
    ServerCounters counters) {

  /** How long a splitter may hold a call. */
  public static final Duration SPLITTER_ANSWERS_WITHIN = Duration.ofSeconds(1);

  /** Room for edits that have been gathered and are not yet being replayed. */
  public interface Memory {
    /** Sets aside up to {@code wanted} bytes, and says how many. Never waits. */
    long hold(long wanted);

    /** The same for all of them or none. */
    default boolean holdAll(long wanted) {
      long granted = hold(wanted);
      if (granted < wanted) {
        release(granted);
      }
      return granted >= wanted;
    }

    void release(long bytes);

    /** What {@link #hold} grants even when memory is full, unless others hold as much. */
    long passBytes();

    /** Waits for the replays that will give back much of what is held, if any have been queued. */
    void awaitReplays() throws InterruptedException;
  }

  /**
   * Begins to gather the edits of all these bequests, in one pass over each log. Never blocks.
   *
   * @param cancelled whether none of them is wanted any more
   */
  public ReplaySources gather(List<UnflushedEdits> bequests, BooleanSupplier cancelled) {
    var byLog = new TreeMap<Long, List<UnflushedEdits>>();
    bequests.forEach(
        it -> byLog.computeIfAbsent(it.log().incarnation(), _ -> new ArrayList<>()).add(it));
    var gatherings = new TreeMap<Long, WalTailFetcher>();
    byLog.forEach(
        (dead, ofLog) -> gatherings.put(dead, new WalTailFetcher(ofLog, this, cancelled)));
    gatherings.values().forEach(WalTailFetcher::start);
    return new ReplaySources(gatherings);
  }
}
