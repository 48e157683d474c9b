package io.refloat.drill.rackloss;

import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.stage.Automatic;
import java.util.ArrayList;
import java.util.List;

/**
 * What a fault really took.
 *
 * @param servers those that had shards
 * @param leastLogMb of any of them
 * @param lostEarlier servers whose shards had been recovered before the fault, and are not counted
 * @param unprobedShards that came to a lost server too late for any member to hear of it
 */
public record Lost(
    int servers,
    int shards,
    long logMb,
    long leastLogMb,
    List<String> lostEarlier,
    int unprobedShards) {
  static Lost of(Blackout blackout) {
    var logs = blackout.victims().stream().mapToLong(Victim::unflushedBytes).summaryStatistics();
    return new Lost(
        blackout.victims().size(),
        blackout.orphans().size(),
        logs.getSum() >> 20,
        logs.getMin() >> 20,
        blackout.casualties().lostEarlier(),
        blackout.casualties().unprobed());
  }

  /** How it differs from the loss of so many servers, each with so many shards and so much log. */
  List<String> shortOf(int planned, int shardsEach, int logMbEach) {
    var lines = new ArrayList<String>();
    if (servers < planned) {
      lines.add("only %d of %d servers had shards at the fault".formatted(servers, planned));
    }
    if (shards < Automatic.ENOUGH_OF_A_SHARE * planned * shardsEach) {
      lines.add("%,d shards were lost, and not %,d".formatted(shards, planned * shardsEach));
    }
    if (leastLogMb < logMbEach) {
      lines.add(
          "a lost server had %,d MB of log, and not %,d; all had %,d of %,d"
              .formatted(leastLogMb, logMbEach, logMb, (long) planned * logMbEach));
    }
    if (unprobedShards > 0) {
      lines.add(unprobedShards + " orphans had no probe, so the blackout is only a lower bound");
    }
    return lines;
  }
}
