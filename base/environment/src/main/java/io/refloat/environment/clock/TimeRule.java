package io.refloat.environment.clock;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides the running time from fresh readings, for servers and coordinators alike. It has no state
 * and reads no clock. The result is right if at most one machine's monotonic clock has stood still,
 * leapt or run fast, whatever else has been paused, cut off or killed.
 */
final class TimeRule {
  /** The running time by the wall clock of a process that has no anchor. */
  record Wall(String machine, Bounds time, boolean isStorage) {}

  /**
   * What one process has heard.
   *
   * @param machine its own
   * @param isFromEveryone no clock that could know a later time is silent
   * @param expectsOthers another machine has an anchored clock, or had one at the last decision
   * @param isOnlyMachine its processes stand for machines, though none can run fast alone
   */
  record Evidence(
      String machine,
      List<Voice> voices,
      List<Wall> walls,
      boolean isFromEveryone,
      boolean expectsOthers,
      boolean isOnlyMachine) {}

  private static final Comparator<Voice> LATEST_FIRST =
      (one, other) -> Long.compare(other.time().least(), one.time().least());

  private final ClockLimits limits;

  TimeRule(ClockLimits limits) {
    this.limits = limits;
  }

  /** Empty if the evidence fits two different times. */
  Optional<Bounds> decide(Evidence heard) {
    Optional<Bounds> agreed = latestOfTwoMachines(heard.voices());
    Bounds earliest = heard.voices().stream().map(Voice::time).reduce(Bounds::earlier).orElse(null);
    if (earliest == null) {
      return Optional.empty();
    }
    Bounds others = agreed.orElse(earliest);
    Optional<Voice> leader = oneThatRanAlone(heard.voices(), others);
    if (leader.isPresent()) {
      return leader
          .filter(
              it ->
                  isSeconded(it, others, heard.voices())
                      || (agreed.isEmpty() && isHarmless(it, heard)))
          .map(Voice::time);
    }
    return agreed
        .or(() -> borneOutByAWallClock(heard))
        .or(() -> ifNoneKnowsBetter(heard, earliest));
  }

  /** Rule 1. Clocks stand still together when their host does, but they do not leap together. */
  Optional<Bounds> latestOfTwoMachines(List<Voice> voices) {
    return latestOfTwoMachines(voices, limits.agreement());
  }

  private static Optional<Bounds> latestOfTwoMachines(List<Voice> voices, long mostApart) {
    var latestFirst = new ArrayList<>(voices);
    latestFirst.sort(LATEST_FIRST);
    Bounds best = null;
    for (int i = 1; i < latestFirst.size(); i++) {
      Voice one = latestFirst.get(i);
      for (int j = 0; j < i && (best == null || one.time().most() > best.most()); j++) {
        Voice other = latestFirst.get(j);
        if (!one.machine().equals(other.machine()) && one.time().isNear(other.time(), mostApart)) {
          Bounds both = Bounds.earlier(one.time(), other.time());
          best = best == null ? both : Bounds.later(best, both);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** Rule 2. It leads by just as long as it called in vain, so the others stood still. */
  private Optional<Voice> oneThatRanAlone(List<Voice> voices, Bounds others) {
    return voices.stream()
        .filter(it -> it.missed() == 0 && it.alone() > 0)
        .filter(it -> it.time().minus(others).least() > limits.agreement())
        .filter(it -> it.time().plus(-it.alone()).isNear(others, limits.gap()))
        .max(comparingLong(it -> it.time().least()));
  }

  /**
   * A clock that ran fast while it was cut off leads in the same way. So it overrules the others
   * only once another's wall clock has been put forward, and is nearer to its time than to theirs.
   */
  private boolean isSeconded(Voice leader, Bounds others, List<Voice> voices) {
    long halfway = (leader.time().least() + others.most()) / 2;
    return voices.stream()
        .filter(it -> !it.machine().equals(leader.machine()))
        .map(Voice::wall)
        .anyMatch(it -> it.least() > halfway && it.isNear(leader.time(), limits.skew()));
  }

  /** Such leads cannot add up, since the other machine's wall clock would fall behind. */
  private boolean isHarmless(Voice leader, Evidence heard) {
    return heard.isOnlyMachine()
        || heard.voices().stream()
            .filter(it -> !it.machine().equals(leader.machine()))
            .anyMatch(it -> it.wall().isNear(leader.time(), limits.lead()));
  }

  /**
   * Rule 3. That wall clock would have to be wrong by just as much. Only one of storage can show
   * that the asker's gap was a leap: another may have stood still for as long as the asker paused.
   */
  private Optional<Bounds> borneOutByAWallClock(Evidence heard) {
    Voice latest =
        heard.voices().stream().max(comparingLong(it -> it.time().least())).orElseThrow();
    if (showsElsewhere(heard.walls().stream(), latest.machine(), latest.time())) {
      return Optional.of(latest.time());
    }
    return heard.voices().stream()
        .filter(it -> it.machine().equals(heard.machine()) && it.missed() > 0)
        // Up to a period of each gap did pass.
        .map(it -> new Bounds(it.seen().least(), it.seen().most() + limits.period()))
        .filter(
            it ->
                showsElsewhere(heard.walls().stream().filter(Wall::isStorage), heard.machine(), it))
        .findFirst();
  }

  private boolean showsElsewhere(Stream<Wall> walls, String machine, Bounds time) {
    return walls.anyMatch(
        it -> !it.machine().equals(machine) && it.time().isNear(time, limits.period()));
  }

  /**
   * Rule 4. If all were heard, and none saw much more time pass, it is the latest time that two
   * machines have reached. A machine bears out none of its own gaps, and gives up only those, since
   * another may be having its gap borne out just now.
   */
  private Optional<Bounds> ifNoneKnowsBetter(Evidence heard, Bounds earliest) {
    List<Voice> voices = heard.voices();
    boolean oneWillDo =
        !heard.expectsOthers() && voices.stream().anyMatch(it -> it.missed() <= limits.skew());
    long latestSeen =
        voices.stream()
            .mapToLong(it -> (it.machine().equals(heard.machine()) ? it.seen() : it.time()).least())
            .max()
            .orElseThrow();
    return latestOfTwoMachines(voices, Long.MAX_VALUE)
        .or(() -> Optional.of(earliest).filter(it -> oneWillDo))
        .filter(it -> heard.isFromEveryone() && latestSeen - it.most() <= limits.lead());
  }
}
