package io.refloat.drill.load;

import com.google.common.base.Preconditions;
import io.refloat.client.BatchException;
import io.refloat.client.Cell;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowKeys;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.Workers;
import io.refloat.drill.members.Team;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Writes new rows in batches as fast as the cluster takes them. They stay out of the history: two
 * bits for each say whether it was acknowledged or refused, and scans are checked against those.
 * Every member of a team works out the same rows and writes a part, so any of them can check any.
 */
final class BulkRows {
  private final Environment environment;
  private final Team team;
  private final Table table;
  private final Ledger ledger;
  private final SplittableRandom random;
  private final List<Written> fills = new CopyOnWriteArrayList<>();

  /**
   * How one member's part of a fill went. The rows that it names were not acknowledged, and the
   * batches that it names were never sent.
   */
  record Sent(int rows, int[] failed, int[] refused, int[] skippedBatches) {}

  /** What follows when every row of a batch has failed. */
  private enum Refusals {
    END_THE_FILL,
    ARE_IGNORED
  }

  BulkRows(
      Environment environment, Team team, Table table, Ledger ledger, SplittableRandom random) {
    this.environment = environment;
    this.team = team;
    this.table = table;
    this.ledger = ledger;
    this.random = random;
  }

  synchronized List<Shares> drawShares(List<List<RowRange>> groups) {
    return groups.stream().map(group -> Skew.LOG_NORMAL.over(group, random)).toList();
  }

  /** Returns how many rows of the team's were acknowledged, and throws if a whole batch fails. */
  long fill(List<Shares> groups, long rowsEach, int rowBytes, Writers writers)
      throws InterruptedException {
    List<Long> rows = Collections.nCopies(groups.size(), rowsEach);
    return fill(begin(groups, rows, rowBytes), writers, () -> false);
  }

  /** The same, but it sends no batch once it has had enough. */
  long fill(
      List<Shares> groups, List<Long> rows, int rowBytes, Writers writers, BooleanSupplier enough)
      throws InterruptedException {
    return fill(begin(groups, rows, rowBytes), writers, enough);
  }

  private long fill(Written written, Writers writers, BooleanSupplier enough)
      throws InterruptedException {
    team.agree("the rows of a fill", Integer.toHexString(written.fill.fingerprint()));
    Fill.Part part = written.partOf(team.member());
    int batches = Math.ceilDiv(part.size(), writers.batchRows());
    Workers.run(
        environment,
        "fill",
        Math.min(writers.threads(), batches),
        batches,
        turn -> {
          int batch = writers.batchAt(turn, batches);
          if (enough.getAsBoolean()) {
            written.skip(batch);
          } else {
            written.sendBatch(table, part, batch, writers, Refusals.END_THE_FILL);
          }
        });
    written.settle(team.gather("the end of a fill", Sent.class, List.of(written.sent())), writers);
    return (long) written.fill.size() - written.failed.cardinality();
  }

  /**
   * Fills through another client, heedless of refusals, until the rows run out or {@code stopping}
   * says so. It adds those that are acknowledged to {@code done} as it goes. Not for a team.
   */
  void pour(
      Table through,
      Shares shares,
      int rows,
      int rowBytes,
      Writers writers,
      BooleanSupplier stopping,
      LongAdder done)
      throws InterruptedException {
    Written written = begin(List.of(shares), List.of((long) rows), rowBytes);
    // A row that is never sent must be as absent as one that was refused.
    written.failed.set(0, rows);
    written.refused.set(0, rows);
    Fill.Part part = written.fill.partOf(0, 1);
    Workers.run(
        environment,
        "pour",
        writers.threads(),
        Math.ceilDiv(rows, writers.batchRows()),
        batch -> {
          if (!stopping.getAsBoolean()) {
            done.add(written.sendBatch(through, part, batch, writers, Refusals.ARE_IGNORED));
          }
        });
    written.settled = true;
  }

  private synchronized Written begin(List<Shares> groups, List<Long> rows, int rowBytes) {
    Preconditions.checkState(fills.size() < Fill.MAX_FILLS, "too many fills");
    fills.add(new Written(fills.size(), new Fill(fills.size(), groups, rows), rowBytes));
    return fills.getLast();
  }

  /** Some row of the fill that gave {@code range} the most, if any gave it one. */
  synchronized Optional<Long> rowIn(RowRange range) {
    return fills.stream()
        .map(written -> written.fill)
        .max(Comparator.comparingInt(fill -> fill.countIn(range)))
        .filter(fill -> fill.countIn(range) > 0)
        .map(
            fill -> fill.row(fill.countBelow(range.first()) + random.nextInt(fill.countIn(range))));
  }

  /** Gets one row, checks it as a scan of that row alone, and gives how long the answer took. */
  CompletableFuture<Duration> timeGet(long row) {
    Walk walk = walkFrom(row);
    long invoked = ledger.now();
    Supplier<CompletableFuture<CompletableFuture<Optional<Row>>>> get =
        () -> {
          var answer = table.getAsync(RowFormat.key(row), RowFormat.EVERYTHING);
          return answer.handle((_, _) -> answer);
        };
    return new Insistence<>(environment, get, this::wasShed)
        .ask()
        .thenCompose(answer -> answer)
        .handle(
            (found, failure) -> {
              Duration took = Duration.ofNanos(ledger.now() - invoked);
              if (found == null) {
                String summary = "row " + RowKeys.text(row) + " cannot be read: " + failure;
                ledger.violations.add(new Violation(Promise.BACK_IN_TIME, summary, List.of()));
              } else {
                found.ifPresent(it -> walk.saw(row, it.cells()));
                walk.endedAt(row);
              }
              return took;
            });
  }

  private boolean wasShed(CompletableFuture<Optional<Row>> answer) {
    return answer.isCompletedExceptionally()
        && ledger.setbacks.isToComeAgain(answer.exceptionNow(), false);
  }

  /** Called just before a scan from {@code firstRow} is sent. */
  Walk walkFrom(long firstRow) {
    return new Walk(firstRow);
  }

  private static int[] numbersOf(Fill.Part part, int batch, Writers writers) {
    long from = (long) batch * writers.batchRows();
    return LongStream.range(from, Math.min(from + writers.batchRows(), part.size()))
        .mapToInt(writers.order() == Writers.Order.SCATTERED ? part::numberAtTurn : part::numberAt)
        .toArray();
  }

  /** A bulk row's write is named after the row, by a number that does not compress. */
  static long numberFor(long row) {
    return RowFormat.Shape.ONE_CELL.number(1 + (new SplittableRandom(row).nextLong() >>> 5));
  }

  private final class Written {
    final Fill fill;
    final int rowBytes;
    final RowFormat format;
    final BitSet failed = new BitSet();
    final BitSet refused = new BitSet();
    private final int ordinal;
    private final BitSet skippedBatches = new BitSet();
    private int rowsSent;

    /** Once set, the bits are final and may be read without the lock. */
    volatile boolean settled;

    Written(int ordinal, Fill fill, int rowBytes) {
      this.ordinal = ordinal;
      this.fill = fill;
      this.rowBytes = rowBytes;
      this.format = ledger.format.withRowBytes(rowBytes);
    }

    /** The parts go round from fill to fill, so a slow member does not always starve one server. */
    Fill.Part partOf(int member) {
      return fill.partOf((member + ordinal) % team.size(), team.size());
    }

    synchronized void skip(int batch) {
      skippedBatches.set(batch);
    }

    /** Returns how many rows were acknowledged. */
    int sendBatch(Table through, Fill.Part part, int batch, Writers writers, Refusals refusals) {
      int[] numbers = numbersOf(part, batch, writers);
      List<RowChange> changes =
          Arrays.stream(numbers)
              .mapToLong(fill::row)
              .mapToObj(row -> format.put(row, numberFor(row)))
              .toList();
      try {
        through.writeAll(changes);
        return note(numbers, Map.of());
      } catch (BatchException e) {
        if (refusals == Refusals.END_THE_FILL && e.failures().size() == numbers.length) {
          throw e;
        }
        return note(numbers, e.failures());
      }
    }

    private synchronized int note(int[] numbers, Map<Integer, RefloatException> failures) {
      for (int index = 0; index < numbers.length; index++) {
        Call.Outcome outcome = ledger.outcomeOf(failures.get(index));
        failed.set(numbers[index], outcome != Call.Outcome.OK);
        refused.set(numbers[index], outcome == Call.Outcome.REFUSED);
      }
      rowsSent += numbers.length;
      int count = numbers.length - failures.size();
      ledger.acknowledgedWrites.add(count);
      ledger.acknowledgedBytes.add((long) count * rowBytes);
      return count;
    }

    synchronized Sent sent() {
      return new Sent(
          rowsSent,
          failed.stream().toArray(),
          refused.stream().toArray(),
          skippedBatches.stream().toArray());
    }

    /** A row that was never sent must be as absent as one that was refused. */
    synchronized void settle(List<Sent> parts, Writers writers) {
      long rows = 0;
      for (int member = 0; member < parts.size(); member++) {
        Sent sent = parts.get(member);
        rows += sent.rows();
        Arrays.stream(sent.failed()).forEach(failed::set);
        Arrays.stream(sent.refused()).forEach(refused::set);
        Fill.Part part = partOf(member);
        for (int batch : sent.skippedBatches()) {
          for (int number : numbersOf(part, batch, writers)) {
            failed.set(number);
            refused.set(number);
            rows++;
          }
        }
      }
      Preconditions.checkState(rows == fill.size(), "%s of %s rows were sent", rows, fill.size());
      settled = true;
    }
  }

  /** Checks the bulk rows of one scan, which come in order of key. */
  final class Walk {
    private static final int UNSETTLED = -1;

    /** For each fill that had settled when the scan began, the first row not yet accounted for. */
    private final int[] next;

    private Walk(long firstRow) {
      next =
          fills.stream()
              .mapToInt(it -> it.settled ? it.fill.countBelow(firstRow) : UNSETTLED)
              .toArray();
    }

    void saw(long row, List<Cell> cells) {
      int fill = Fill.fillOf(row);
      int number = fill < fills.size() ? fills.get(fill).fill.countThrough(row) - 1 : -1;
      if (number < 0
          || fills.get(fill).fill.row(number) != row
          || fills.get(fill).format.read(row, cells, ledger.violations) != numberFor(row)) {
        report("a scan gave a bulk row that nobody wrote", row);
      } else if (fill < next.length && next[fill] != UNSETTLED) {
        if (fills.get(fill).refused.get(number)) {
          report("a scan gave a bulk row whose write was refused", row);
        }
        expectNoneBefore(fill, number);
        next[fill] = number + 1;
      }
    }

    void endedAt(long lastRow) {
      for (int fill = 0; fill < next.length; fill++) {
        if (next[fill] != UNSETTLED) {
          expectNoneBefore(fill, fills.get(fill).fill.countThrough(lastRow));
        }
      }
    }

    private void expectNoneBefore(int fill, int end) {
      Written written = fills.get(fill);
      int missing = written.failed.nextClearBit(next[fill]);
      if (missing < end) {
        int count = end - missing - written.failed.get(missing, end).cardinality();
        report("a scan left out " + count + " acknowledged bulk rows", written.fill.row(missing));
      }
    }

    private void report(String summary, long row) {
      List<String> evidence =
          List.of("at row " + RowKeys.text(row), "seen at " + ledger.now() / 1e9 + " s");
      ledger.violations.add(new Violation(Promise.LATEST_WRITE, summary, evidence));
    }
  }
}
