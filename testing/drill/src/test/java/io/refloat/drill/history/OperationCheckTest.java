package io.refloat.drill.history;

import static io.refloat.drill.history.TableCall.Ending.COMPLETED;
import static io.refloat.drill.history.TableCall.Ending.ROLLED_BACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import io.refloat.drill.history.TableCall.Action;
import io.refloat.drill.history.TableCall.Create;
import io.refloat.drill.history.TableCall.Drop;
import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.TableCall.Mark;
import io.refloat.drill.history.TableCall.Merge;
import io.refloat.drill.history.TableCall.Move;
import io.refloat.drill.history.TableCall.SetFamily;
import io.refloat.drill.history.TableCall.Shard;
import io.refloat.drill.history.TableCall.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OperationCheckTest {
  private static final SortedMap<String, Integer> FAMILIES = ImmutableSortedMap.of("f", 1);
  private static final SortedSet<String> UNMARKED = ImmutableSortedSet.of();

  @Test
  void overlappingOperationsMayTakeEitherOrderButNoThird() {
    var both =
        List.of(call(new Split("3"), COMPLETED, 1, 4), call(new Merge("1"), COMPLETED, 2, 3));
    assertThat(passes(both, layout("5"))).isTrue();
    assertThat(passes(both, layout("3"))).isTrue();
    assertThat(passes(both, layout("3", "5"))).isFalse();
    assertThat(passes(both, layout())).isFalse();
  }

  @Test
  void operationsThatDidNotOverlapKeepTheirOrder() {
    var both =
        List.of(call(new Split("3"), COMPLETED, 1, 2), call(new Merge("1"), COMPLETED, 3, 4));
    assertThat(passes(both, layout("5"))).isTrue();
    assertThat(passes(both, layout("3"))).isFalse();
  }

  @Test
  void aRolledBackOperationLeavesNothingAndAnUnknownOneAllOrNothing() {
    var undone = List.of(call(new Split("3"), ROLLED_BACK, 1, 2));
    var unknown = List.of(call(new Split("3"), Ending.UNKNOWN, 1, 2));
    assertThat(passes(undone, layout("5"))).isTrue();
    assertThat(passes(undone, layout("3", "5"))).isFalse();
    assertThat(passes(unknown, layout("5"))).isTrue();
    assertThat(passes(unknown, layout("3", "5"))).isTrue();
  }

  @Test
  void findsAnOperationThatNeverEndedOrIgnoredItsCancel() {
    for (Ending ending : List.of(Ending.UNENDED, Ending.COMPLETED_DESPITE_CANCEL)) {
      assertThat(passes(List.of(call(new Split("3"), ending, 1, 2)), layout("3", "5"))).isFalse();
    }
  }

  @Test
  void findsAnAlterOrMoveThatDidNotHappen() {
    assertThat(passes(List.of(call(new SetFamily("f", 2), COMPLETED, 1, 2)), layout("5")))
        .isFalse();
    assertThat(passes(List.of(call(new Move("6", "s1"), COMPLETED, 1, 2)), layout("5"))).isTrue();
    assertThat(passes(List.of(call(new Move("6", "s2"), COMPLETED, 1, 2)), layout("5"))).isFalse();
  }

  @Test
  void findsAGapBetweenShards() {
    var shards = List.of(new Shard("", "4", "s1"), new Shard("5", "", "s1"));
    assertThat(passes(List.of(), new Look(shards, FAMILIES, UNMARKED, true))).isFalse();
  }

  /** Hazard 8: a table is created again under its old name, and old edits reappear. */
  @Test
  void findsCellsThatOutlivedTheirTable() {
    SortedSet<String> marked = ImmutableSortedSet.of("f");
    var again =
        List.of(
            call(new Mark(marked), COMPLETED, 1, 2),
            call(new Drop(), COMPLETED, 3, 4),
            call(new Create(FAMILIES, List.of()), COMPLETED, 5, 6));
    assertThat(passes(again, layout())).isTrue();
    assertThat(passes(again, new Look(layout().shards(), FAMILIES, marked, true))).isFalse();
  }

  @Test
  void decidesTenThousandOperationsQueuedAtOnce() {
    var queued = new ArrayList<TableCall>();
    for (int number = 1; number <= 10_000; number++) {
      queued.add(call(new Move("6", "s1"), COMPLETED, number, 20_000));
    }
    assertThat(passes(queued, layout("5"))).isTrue();
  }

  @Test
  void whatTheClusterDidByItselfMustBeSeenAndExcusesNothingElse() {
    var split = List.of(new UnaskedCall(call(new Split("3"), COMPLETED, 1, 2), 1, 2));
    assertThat(passes(List.of(), split, layout("3", "5"))).isTrue();
    assertThat(passes(List.of(), split, layout("5"))).isFalse();
    assertThat(passes(List.of(), split, layout("3", "4", "5"))).isFalse();

    var toS2 = List.of(call(new Move("6", "s2"), COMPLETED, 3, 4));
    assertThat(passes(toS2, movedBack("5", 5), layout("5"))).isTrue();
    assertThat(passes(toS2, movedBack("", 5), layout("5"))).isFalse();
    assertThat(passes(toS2, movedBack("5", 1), layout("5"))).isFalse();
  }

  @Test
  void decidesAHundredOfTheClustersOperationsThatWereLearnedOfAtOnce() {
    var keys = IntStream.range(600, 700).mapToObj(Integer::toString).toList();
    // The coordinator's clock goes back half way.
    var splits =
        keys.stream()
            .map(
                key ->
                    new UnaskedCall(
                        call(new Split(key), COMPLETED, 2, 9),
                        Long.parseLong(key) % 50,
                        Long.parseLong(key) % 50))
            .toList();
    // Tried first, the merge would take the boundary at 5. It must come after a split at 4.
    var others =
        List.of(call(new Merge("1"), COMPLETED, 1, 9), call(new Split("4"), COMPLETED, 3, 9));

    assertThat(
            passes(
                others,
                splits,
                layout(Stream.concat(Stream.of("5"), keys.stream()).toArray(String[]::new))))
        .isTrue();
  }

  @Test
  void anEndByAClockThatHasGoneBackOrdersNothing() {
    var overlapping =
        List.of(
            new UnaskedCall(call(new Split("3"), COMPLETED, 1, 9), 100, 6),
            new UnaskedCall(call(new Split("7"), COMPLETED, 1, 4), 101, 5));
    var between = List.of(call(layout("5", "7"), COMPLETED, 5, 6));

    assertThat(passes(between, overlapping, layout("3", "5", "7"))).isTrue();
    assertThat(passes(between, overlapping, layout("5", "7"))).isFalse();
  }

  private static List<UnaskedCall> movedBack(String key, long at) {
    return List.of(new UnaskedCall(call(new Move(key, "s1"), COMPLETED, at, at + 1), at, at + 1));
  }

  /** Checks the calls, on a table that is first split at "5" and at last looks like {@code end}. */
  private static boolean passes(List<TableCall> between, Look end) {
    return passes(between, List.of(), end);
  }

  private static boolean passes(List<TableCall> between, List<UnaskedCall> unasked, Look end) {
    var calls = new ArrayList<>(between);
    calls.addFirst(call(layout("5"), COMPLETED, 0, 0));
    calls.add(call(end, COMPLETED, 30_000, 30_000));
    var violations = new ViolationLog();
    OperationCheck.check(calls, unasked, violations);
    return violations.list().isEmpty();
  }

  private static Look layout(String... splits) {
    var shards = new ArrayList<Shard>();
    String start = "";
    for (String split : splits) {
      shards.add(new Shard(start, split, "s1"));
      start = split;
    }
    shards.add(new Shard(start, "", "s1"));
    return new Look(shards, FAMILIES, UNMARKED, true);
  }

  private static TableCall call(Action action, Ending ending, long from, long to) {
    return new TableCall("t", action, ending, new Window(from, to));
  }
}
