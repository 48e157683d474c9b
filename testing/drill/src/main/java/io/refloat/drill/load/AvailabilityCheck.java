package io.refloat.drill.load;

import io.refloat.drill.history.History;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.RetryWaits;
import io.refloat.drill.history.RowKeys;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.history.ViolationLog;
import io.refloat.drill.history.Window;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Checks that no rows of a table were offline for over a minute, outside the given windows. */
record AvailabilityCheck(String table, List<RowRange> firstShards, List<Window> notCounted) {
  private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(60);
  private static final Duration OUTAGE_TICK = Duration.ofMillis(200);

  /** Looks at each stretch that no split ever cut, so that a live half cannot hide a dead one. */
  void check(History history, List<TableCall> operations, ViolationLog violations) {
    var edges = new ArrayList<>(firstShards.stream().map(RowRange::first).toList());
    for (TableCall call : operations) {
      if (call.table().equals(table) && call.action() instanceof TableCall.Split split) {
        RowKeys.parse(split.key().getBytes(StandardCharsets.UTF_8)).ifPresent(edges::add);
      }
    }
    List<RowRange> ranges = RowRange.cutAt(edges);
    Outage.longest(history, ranges, notCounted, OUTAGE_TICK)
        .forEach(outage -> outage.check(LONGEST_OUTAGE, violations));
    Outage.checkWaits(history, notCounted, LONGEST_OUTAGE, violations);
    RetryWaits.check(history, ranges, notCounted, LONGEST_OUTAGE, violations);
  }
}
