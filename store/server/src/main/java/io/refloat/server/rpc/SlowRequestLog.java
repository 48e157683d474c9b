package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.text.TextLines;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Counts the cells that calls examine and return, and logs the slow calls with their callers.
 * Thread-safe.
 */
public final class SlowRequestLog {
  private static final int KEY_BYTES_SHOWN = 64;

  /** An overloaded server has thousands of slow calls a second. */
  private static final int LINES_PER_PERIOD = 10;

  private static final int THRESHOLDS_PER_PERIOD = 40;
  private static final int THRESHOLDS_OF_DELAY = 4;

  private final Environment environment;
  private final long thresholdNanos;
  private final Consumer<String> lines;
  private final Metrics.Counter slow;
  private final Metrics.Counter examined;
  private final Metrics.Counter returned;

  // Guarded by this.
  private long periodEndNanos;
  private int linesLeft;
  private long mostExamined;

  /** Names the table of a shard. */
  interface Tables {
    String tableNameOf(long shardId);
  }

  public SlowRequestLog(Environment environment, Duration threshold, Consumer<String> lines) {
    this.environment = environment;
    this.thresholdNanos = threshold.toNanos();
    this.lines = lines;
    periodEndNanos = environment.nanos();
    Metrics metrics = environment.metrics();
    slow =
        metrics.counter(
            "refloat_slow_requests_total", "Calls from clients that were slow enough for the log.");
    examined =
        metrics.counter(
            "refloat_cells_examined_total", "Cells that gets and scans looked at, live or dead.");
    returned =
        metrics.counter("refloat_cells_returned_total", "Cells that gets and scans returned.");
  }

  /** For a call that has ended. One that was held for its shard is no news of its caller. */
  void ended(ArrivedCall<?, ?, ?> call, Tables tables, long nowNanos) {
    RowOperations<?, ?> operations = call.operations();
    long nanos = nowNanos - call.arrivedNanos();
    long cells = operations.cellsExamined();
    if (cells > 0) {
      examined.add(cells);
      returned.add(operations.cellsReturned());
    }
    if (nanos >= thresholdNanos && !call.isHeld() && operations.count() > 0) {
      slow.increment();
      if (takeLine(cells)) {
        long shard = operations.item(0).shardId();
        writeLater(
            new SlowCall(
                call.peer()::describe,
                servedBy(call.request()),
                nanos,
                Subject.of(call.request()),
                operations.count(),
                cells,
                operations.cellsReturned(),
                tables.tableNameOf(shard),
                shard));
      }
    }
  }

  /** The caller for whom the sender says that it speaks, if any. */
  private static String servedBy(Message request) {
    Origin origin =
        switch (request) {
          case WriteRequest write -> write.getOrigin();
          case ReadRequest read -> read.getOrigin();
          case ScanRequest scan -> scan.getOrigin();
          default -> Origin.getDefaultInstance();
        };
    return origin.getOnBehalfOf().getName();
  }

  /**
   * A call that did twice the work of any before it is always shown, so that its victims cannot
   * crowd it out.
   */
  private synchronized boolean takeLine(long cells) {
    long now = environment.nanos();
    if (now - periodEndNanos >= 0) {
      periodEndNanos = now + THRESHOLDS_PER_PERIOD * thresholdNanos;
      linesLeft = LINES_PER_PERIOD;
      mostExamined = 0;
    }
    if (linesLeft <= 0 && cells <= 2 * mostExamined) {
      return false;
    }
    linesLeft--;
    mostExamined = Math.max(mostExamined, cells);
    return true;
  }

  /** Not on the network's thread, and not in the middle of the trouble that made it slow. */
  private void writeLater(SlowCall call) {
    environment.after(
        Duration.ofNanos(THRESHOLDS_OF_DELAY * thresholdNanos),
        () -> environment.start("slow-request", () -> lines.accept(call.line())));
  }

  /**
   * As much of a request as a line needs. The rest may be megabytes, which are no longer counted.
   */
  private record Subject(String kind, boolean reads, List<ByteString> keys) {
    static Subject of(Message request) {
      if (request instanceof ScanRequest scan) {
        return new Subject(
            "a page of a scan of",
            true,
            List.of(scan.getRange().getStart(), scan.getRange().getEnd()));
      }
      if (request instanceof ReadRequest read) {
        return new Subject("a get of", true, List.of(read.getGets(0).getRow()));
      }
      return new Subject(
          "a write to",
          false,
          request instanceof WriteRequest write && write.getChangesCount() > 0
              ? List.of(write.getChanges(0).getRow())
              : List.of());
    }
  }

  private record SlowCall(
      Supplier<String> caller,
      String served,
      long nanos,
      Subject subject,
      int items,
      long examined,
      long returned,
      String table,
      long shard) {
    String line() {
      return "Slow request from %s: %d ms for %s %s%s%s, in table %s, shard %d"
          .formatted(
              served.isEmpty() ? caller.get() : caller.get() + " for " + TextLines.visible(served),
              TimeUnit.NANOSECONDS.toMillis(nanos),
              subject.kind,
              String.join(" to ", subject.keys.stream().map(SlowRequestLog::quoted).toList()),
              items > 1 ? " and %d more".formatted(items - 1) : "",
              subject.reads
                  ? " (%d cells examined, %d returned)".formatted(examined, returned)
                  : "",
              table,
              shard);
    }
  }

  private static String quoted(ByteString key) {
    ByteString shown = key.substring(0, Math.min(key.size(), KEY_BYTES_SHOWN));
    return "'" + TextFormat.escapeBytes(shown) + (shown.size() < key.size() ? "'..." : "'");
  }
}
