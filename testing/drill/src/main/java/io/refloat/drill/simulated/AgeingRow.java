package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.errorprone.annotations.FormatMethod;
import io.refloat.client.Cell;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A row whose columns are written one by one and watched as they expire. It has a counter that must
 * outlast the run, a family whose cells live briefly, and one whose limit is lowered and raised.
 */
final class AgeingRow {
  static final Duration BRIEF = Duration.ofSeconds(10);

  private static final Duration LONG = Duration.ofHours(1);
  private static final Duration SLACK = Duration.ofSeconds(5);
  private static final String TABLE = "ageing";
  private static final String ROW = "row";

  private final Environment truth;
  private final RefloatClient client;
  private final Table table;
  private final List<Written> written = new ArrayList<>();
  private final Set<String> foundGone = new HashSet<>();
  private final Set<String> goneAtARaise = new HashSet<>();
  private Duration off = Duration.ZERO;
  private boolean misled;

  private record Written(String column, long nanos) {}

  AgeingRow(Environment truth, RefloatClient client) {
    this.truth = truth;
    this.client = client;
    List<Family> families =
        List.of(family("counter", LONG), family("brief", BRIEF), family("raised", BRIEF));
    client.admin().run(OperationRequest.createTable(TABLE, families, List.of()));
    table = client.table(TABLE);
  }

  /** Waits for the first answer since the power cut at {@code cutNanos}. */
  void awaitService(long cutNanos) {
    table.get(ROW);
    off = off.plus(truth.since(cutNanos));
  }

  /**
   * Most clocks are wrong alike. From now on timestamps may be off, and cells may be late. None may
   * be lost or early, or come back.
   */
  void allowForAWrongMajority() {
    misled = true;
  }

  /** Writes to each family, and checks the row. */
  void write(boolean mostClocksAreRight) {
    String column = Integer.toString(written.size());
    long sent = truth.nanos();
    var change =
        RowChange.of(ROW)
            .increment("counter", copyFromUtf8("n"), 1)
            .put("brief", column, "v")
            .put("raised", column, "v");
    long count = table.write(change).counters().getFirst();
    written.add(new Written(column, sent));
    require(count == written.size(), "the counter is %d, and not %d", count, written.size());

    for (Cell cell : check()) {
      long ahead = (cell.timestampMicros() - truth.wallMicros()) / 1_000_000;
      long least = -SLACK.plus(mostClocksAreRight ? Duration.ZERO : off).toSeconds();
      boolean isTrue = ahead >= least && ahead <= SLACK.toSeconds();
      require(misled || !cell.family().equals("counter") || isTrue, "a stamp is %d s ahead", ahead);
    }
  }

  List<Cell> check() {
    List<Cell> cells = table.get(ROW).orElseThrow().cells();
    Set<String> present =
        cells.stream()
            .map(cell -> cell.family() + ":" + cell.qualifier().toStringUtf8())
            .collect(Collectors.toSet());
    for (Written each : written) {
      Duration age = truth.since(each.nanos());
      for (String name : List.of("brief:" + each.column(), "raised:" + each.column())) {
        if (present.contains(name)) {
          require(!goneAtARaise.contains(name), "%s is back after its limit was raised", name);
          require(!foundGone.contains(name), "%s is back", name);
          boolean isLate = age.compareTo(BRIEF.plus(off).plus(SLACK)) > 0;
          require(!isLate || misled || name.startsWith("raised"), "%s is there at %s", name, age);
        } else if (foundGone.add(name)) {
          require(age.compareTo(BRIEF.minusSeconds(1)) > 0, "%s is gone at %s", name, age);
        }
      }
    }
    return cells;
  }

  void lowerTheLimit() {
    alter(BRIEF);
  }

  void raiseTheLimit() {
    alter(LONG);
    check();
    foundGone.stream().filter(name -> name.startsWith("raised")).forEach(goneAtARaise::add);
  }

  void compact() {
    client.admin().run(OperationRequest.compactTable(TABLE));
  }

  private void alter(Duration age) {
    var set = List.of(family("raised", age));
    client.admin().trustingClusterTime().run(OperationRequest.alterTable(TABLE, set, List.of()));
  }

  private static Family family(String name, Duration age) {
    return Family.named(name).withMaxAge(age);
  }

  @FormatMethod
  private static void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new AssertionError(format.formatted(arguments));
    }
  }
}
