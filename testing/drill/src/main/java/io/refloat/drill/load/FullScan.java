package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.drill.members.Team;
import java.util.List;

/** Reads every row of the table once, each member of the team taking as many parts as it can. */
final class FullScan {
  private static final int THREADS = 16;
  private static final int THREADS_IN_A_TEAM = 64;
  private static final int ROWS_PER_SCAN = 20_000;
  private static final int MOST_SCANS_OF_A_MEMBER = 4_096;

  private final Requests requests;
  private final Ledger ledger;
  private volatile boolean failed;

  FullScan(Requests requests, Ledger ledger) {
    this.requests = requests;
    this.ledger = ledger;
  }

  /** Takes roughly how many rows the table has, which must be the same for every member. */
  void run(Team team, long rows) throws InterruptedException {
    int own = Math.clamp(rows / team.size() / ROWS_PER_SCAN, 4, MOST_SCANS_OF_A_MEMBER);
    List<RowRange> parts = RowRange.ALL.cut(own * team.size());
    team.share(
        "full-scan",
        Math.min(team.size() == 1 ? THREADS : THREADS_IN_A_TEAM, own),
        parts.size(),
        part -> scan(parts.get(part)));
  }

  /** One failure is enough: each further one would take the client's whole timeout. */
  private void scan(RowRange range) {
    if (!failed) {
      Call scan = requests.wholeScan(range);
      if (scan.outcome() != Call.Outcome.OK) {
        failed = true;
        ledger.violations.add(
            Violation.of(Promise.BACK_IN_TIME, "the table cannot be scanned", List.of(scan)));
      }
    }
  }
}
