package io.refloat.drill.sideload;

import static io.refloat.drill.sideload.SideLoad.FAMILY;

import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Scanner;
import io.refloat.client.Table;
import io.refloat.drill.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Scans a table that never changes. The reader is often interrupted while it waits for a page, and
 * after that, or after a failure, it goes on with the same scanner. It must get every row once.
 */
public final class InterruptedScans {
  private static final int SHARDS = 4;
  private static final int ROWS = 2_048;
  private static final int LONGEST_REST_MILLIS = 200;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final SideLoad load;
  private final Table table;
  private final List<String> keys =
      IntStream.range(0, ROWS).mapToObj(row -> "%08x".formatted((1L << 32) / ROWS * row)).toList();

  private InterruptedScans(SideLoad load) {
    this.load = load;
    table = load.createTable(load.connect(), SHARDS);
    table.writeAll(keys.stream().map(key -> RowChange.of(key).put(FAMILY, "q", key)).toList());
  }

  /** Needs a cluster that serves. */
  public static void start(SideLoad load) {
    load.repeat(1, PAUSE, new InterruptedScans(load)::round);
  }

  private void round(RandomGenerator random) throws InterruptedException {
    Scanner scanner = table.scan(Scan.all());
    var seen = new ArrayList<String>();
    while (!readsToTheEnd(scanner, seen, seen.size() + random.nextInt(-ROWS / 4, ROWS))) {
      if (load.isClosing()) {
        return;
      }
      Thread.sleep(random.nextInt(LONGEST_REST_MILLIS));
    }
    if (!seen.equals(keys)) {
      load.broke(
          Promise.COMPLETE_SCAN,
          "a scan that was interrupted ended with %d rows, which are not the table's %d"
              .formatted(seen.size(), ROWS));
    }
    load.noteChecked();
  }

  private boolean readsToTheEnd(Scanner scanner, List<String> seen, int interruptAt) {
    try {
      interruptIf(seen.size() >= interruptAt);
      for (Row row : scanner) {
        seen.add(row.key().toStringUtf8());
        interruptIf(seen.size() == interruptAt);
      }
      return true;
    } catch (RefloatException e) {
      if (e.code() == RefloatException.Code.STORAGE_FULL) {
        load.broke(Promise.VALID_REQUEST, "a scan was refused for lack of room: " + e);
      } else if (!load.isPassing(e)) {
        throw e;
      }
      return false;
    } finally {
      Thread.interrupted();
    }
  }

  private static void interruptIf(boolean due) {
    if (due) {
      Thread.currentThread().interrupt();
    }
  }
}
