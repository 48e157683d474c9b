package io.refloat.environment.clock;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The anchors that one process holds for others. Not safe for several threads.
 *
 * <p>A reading gives an anchor only once a <em>later</em> question has found the holder's clock
 * right. Its machine may have been suspended between two answers to the same question.
 */
final class AnchorTable {
  private record Held(Anchor anchor, long heardAt) {}

  private final ClockLimits limits;
  private final Map<Long, Held> byProcess = new LinkedHashMap<>();
  private final Map<String, ClockReading> waiting = new LinkedHashMap<>();
  private final Map<String, Long> leapNoticedAt = new LinkedHashMap<>();

  /** No anchor was heard earlier. It spares most decisions a look at hundreds of anchors. */
  private long earliestHeardAt = Long.MAX_VALUE;

  AnchorTable(ClockLimits limits) {
    this.limits = limits;
  }

  Optional<Anchor> of(long process) {
    Held held = byProcess.get(process);
    return held == null ? Optional.empty() : Optional.of(held.anchor());
  }

  List<Anchor> all() {
    return byProcess.values().stream().map(Held::anchor).toList();
  }

  /** Replaces the anchor of that process, and of any that its node had before. */
  void put(Anchor anchor, long now) {
    Held last = byProcess.get(anchor.process());
    if (last == null) {
      byProcess.values().removeIf(it -> it.anchor().node().equals(anchor.node()));
    } else if (last.anchor().offset().minus(anchor.offset()).least() > limits.agreement()) {
      leapt(anchor.machine(), Set.of(), now);
    }
    byProcess.put(anchor.process(), new Held(anchor, now));
    earliestHeardAt = Math.min(earliestHeardAt, now);
  }

  void remove(long process) {
    byProcess.remove(process);
  }

  /**
   * A clock of that machine has leapt, and so have its others, which may be silent just now. With
   * their old anchors they would bear out a later leap of another machine.
   *
   * @param foundRight the processes whose anchors have just been checked
   */
  void leapt(String machine, Set<Long> foundRight, long now) {
    leapNoticedAt.put(machine, now);
    byProcess
        .values()
        .removeIf(
            it ->
                it.anchor().machine().equals(machine)
                    && !foundRight.contains(it.anchor().process()));
  }

  Optional<Long> lastLeapOf(String machine) {
    return Optional.ofNullable(leapNoticedAt.get(machine));
  }

  void note(ClockReading reading) {
    if (reading.clocks().process() != 0) {
      waiting.putIfAbsent(reading.node(), reading);
    }
  }

  void clear() {
    waiting.clear();
    byProcess.clear();
  }

  /**
   * A question that was put at {@code askedAt} has shown that the holder has this offset.
   *
   * @param evenSince the holder's last gap or correction
   */
  void settle(Bounds offset, long askedAt, long evenSince) {
    for (ClockReading reading : List.copyOf(waiting.values())) {
      if (reading.asked().most() <= askedAt) {
        waiting.remove(reading.node());
        if (reading.asked().least() >= Math.max(evenSince, askedAt - limits.freshness())) {
          put(anchorBy(reading, offset), askedAt);
        }
      }
    }
    long oldestKept = askedAt - limits.settling();
    if (Math.max(earliestHeardAt, evenSince) < oldestKept) {
      byProcess.values().removeIf(it -> it.heardAt() < oldestKept);
      earliestHeardAt =
          byProcess.values().stream().mapToLong(Held::heardAt).min().orElse(Long.MAX_VALUE);
    }
  }

  /** The running time has been slewed. */
  void shift(long micros) {
    byProcess.replaceAll(
        (process, it) ->
            new Held(it.anchor().with(it.anchor().offset().plus(micros)), it.heardAt()));
  }

  /** One that still agrees is only narrowed, or it would follow the holder's own clock. */
  private Anchor anchorBy(ClockReading reading, Bounds ownOffset) {
    ProcessClocks.Values clocks = reading.clocks();
    Bounds found = ownOffset.minus(reading.offsetOf(Bounds.exactly(clocks.monotonic())));
    Held last = byProcess.get(clocks.process());
    Bounds offset =
        last != null && last.anchor().offset().isNear(found, limits.agreement())
            ? last.anchor().offset().narrowedBy(found)
            : found;
    return new Anchor(
        clocks.process(),
        reading.node(),
        reading.machine(),
        reading.isStorage(),
        offset,
        clocks.monotonic());
  }
}
