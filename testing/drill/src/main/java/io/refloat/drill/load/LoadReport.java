package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.RangeIndex;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.Window;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a load recorded, and what is wrong with it. Each query reads the history once, so its file
 * must still be there. Times are those of {@link Load#now}.
 *
 * @param violations empty if every promise was kept
 * @param operations the splits, merges and so on that were submitted
 * @param unasked those that the cluster submitted by itself, if the load ran operations
 * @param fullScans when the whole table was being scanned, which the queries leave out
 */
public record LoadReport(
    List<Violation> violations,
    long acknowledgedWrites,
    List<TableCall> operations,
    List<TableCall> unasked,
    History history,
    List<Window> fullScans) {
  public long operationsThat(TableCall.Ending ending) {
    return operations.stream().filter(call -> call.ending() == ending).count();
  }

  /** How many of the cluster's own moves, splits and merges completed. */
  public Map<String, Long> unaskedByKind() {
    return unasked.stream()
        .filter(call -> call.ending() == TableCall.Ending.COMPLETED)
        .collect(
            Collectors.groupingBy(
                call -> call.action().getClass().getSimpleName().toLowerCase(Locale.ROOT) + "s",
                TreeMap::new,
                Collectors.counting()));
  }

  /** For example {@code latencies(call -> call.kind().writes() && window.overlaps(call))}. */
  public Latencies latencies(Predicate<Call> chosen) {
    return Latencies.of(history, call -> chosen.test(call) && !isOfAFullScan(call));
  }

  /** With only the calls that were due or waiting in {@code window}. The onlooker sees all. */
  public LoadReport within(Window window, Consumer<Call> onlooker) {
    Recorder part = Recorder.inMemory(() -> 0);
    history.forEach(
        call -> {
          onlooker.accept(call);
          if (call.due() <= window.to() && call.returned() >= window.from()) {
            part.add(call);
          }
        });
    return new LoadReport(
        violations, acknowledgedWrites, operations, unasked, part.finish(), fullScans);
  }

  /** The latencies, during {@code window}, of the calls that touched none of {@code orphans}. */
  public Latencies bystanders(Collection<RowRange> orphans, Window window) {
    var index = new RangeIndex(orphans);
    return latencies(call -> window.overlaps(call) && !index.touches(call));
  }

  /** The longest outage of each of some disjoint ranges, in order of key, to within 10 ms. */
  public List<Outage> outages(Collection<RowRange> ranges) {
    return Outage.longest(history, ranges, fullScans, Duration.ofMillis(10));
  }

  private boolean isOfAFullScan(Call call) {
    return call.kind() == Call.Kind.SCAN && fullScans.stream().anyMatch(it -> it.overlaps(call));
  }
}
