package io.refloat.drill.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Searches depth first for an order of calls that agrees with the clock and with a model (Wing and
 * Gong's method, with Lowe's memory of dead ends). The cost is exponential in the number of writes
 * that overlap, so workloads keep that small wherever they rely on this.
 */
final class OrderSearch<S, C extends Timed> {
  private static final int MAX_DETOURS = 1_000_000;
  private static final int EVIDENCE_BEFORE = 5;

  /** What calls do to a state, which is a value with equality. */
  interface Model<S, C> {
    /** The state after {@code call}, or null if it cannot have had its answer in {@code state}. */
    @Nullable S after(S state, C call);

    /** Whether the call leaves alone every state that allows it. */
    boolean onlyReads(C call);
  }

  /** The set of calls is a 64-bit hash. A collision could raise a false alarm but hide nothing. */
  private record Position<S>(long placedCalls, S state) {}

  /** A placed call. Those still to try after it are from {@code next} up to {@code end}. */
  private final class Step {
    final int call;
    final Position<S> position;
    int next = unplaced.nextSetBit(0);
    int end;

    Step(int call, Position<S> position) {
      this.call = call;
      this.position = position;
      long firstDeadline = Timed.NEVER;
      for (int index = next;
          index >= 0 && calls.get(index).invoked() <= firstDeadline;
          index = unplaced.nextSetBit(index + 1)) {
        C candidate = calls.get(index);
        firstDeadline = Math.min(firstDeadline, candidate.deadline());
        end = index + 1;
        // A read that fits now is never better placed later, so nothing else needs trying.
        if (model.onlyReads(candidate) && model.after(position.state(), candidate) != null) {
          next = index;
          break;
        }
      }
    }
  }

  private final Model<S, C> model;
  private final List<C> calls;
  private final long[] hashes;
  private final BitSet unplaced = new BitSet();
  private final Set<Position<S>> visited = new HashSet<>();
  private final List<Step> path = new ArrayList<>();
  private int required;
  private int deepest = -1;
  private List<C> evidence = List.of();

  private OrderSearch(Model<S, C> model, List<C> calls) {
    this.model = model;
    this.calls = calls.stream().sorted(Comparator.comparingLong(Timed::invoked)).toList();
    this.hashes = new SplittableRandom(0).longs(calls.size()).toArray();
    unplaced.set(0, calls.size());
    required = (int) calls.stream().filter(call -> call.deadline() != Timed.NEVER).count();
  }

  /** Reports {@code promise} as broken unless there is such an order. */
  static <S, C extends Timed> Optional<Violation> check(
      Promise promise, Model<S, C> model, S initial, List<C> calls) {
    return new OrderSearch<>(model, calls).search(promise, initial);
  }

  private Optional<Violation> search(Promise promise, S initial) {
    path.add(new Step(-1, new Position<>(0, initial)));
    while (required > 0) {
      if (visited.size() > 20L * calls.size() + MAX_DETOURS) {
        return Optional.of(
            Violation.of(Promise.DECIDED, "too many calls overlap to find their order", evidence));
      }
      Step last = path.getLast();
      if (last.next >= 0 && last.next < last.end) {
        int call = last.next;
        last.next = unplaced.nextSetBit(call + 1);
        advance(last.position, call);
        continue;
      }
      noteDeadEnd();
      if (path.size() == 1) {
        return Optional.of(
            Violation.of(promise, "no order of these calls explains the last one", evidence));
      }
      setPlaced(path.removeLast().call, false);
    }
    return Optional.empty();
  }

  private void advance(Position<S> from, int call) {
    S state = model.after(from.state(), calls.get(call));
    if (state != null) {
      var position = new Position<>(from.placedCalls() ^ hashes[call], state);
      if (visited.add(position)) {
        setPlaced(call, true);
        path.add(new Step(call, position));
      }
    }
  }

  private void setPlaced(int call, boolean placed) {
    unplaced.set(call, !placed);
    if (calls.get(call).deadline() != Timed.NEVER) {
      required += placed ? -1 : 1;
    }
  }

  private void noteDeadEnd() {
    if (path.size() > deepest) {
      deepest = path.size();
      var shown = new ArrayList<C>();
      for (Step step : path.subList(Math.max(1, deepest - EVIDENCE_BEFORE), deepest)) {
        shown.add(calls.get(step.call));
      }
      unplaced.stream()
          .mapToObj(calls::get)
          .min(Comparator.comparingLong(Timed::deadline))
          .ifPresent(shown::add);
      evidence = shown;
    }
  }
}
