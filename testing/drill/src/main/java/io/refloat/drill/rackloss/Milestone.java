package io.refloat.drill.rackloss;

import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.rackloss.CoordinatorWatch.Reign;
import io.refloat.drill.rackloss.Recoveries.Times;
import io.refloat.drill.rackloss.Recoveries.Work;
import io.refloat.drill.stage.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A point of a recovery, and how long after the fault the first, half, 90% and the last of its kind
 * had come. The events that begin with {@code heir_} come once for each heir.
 */
public record Milestone(
    String event, int count, double firstS, double halfS, double p90S, double lastS) {
  /** In the order of the work. What did not happen, such as a takeover, is left out. */
  static List<Milestone> timeline(Strike.Result strike, Optional<Duration> untilAllAnswered) {
    Blackout blackout = strike.blackout();
    var events = new LinkedHashMap<String, Stream<Long>>();
    // The first of these is the fault itself, and would be left out.
    events.put("server_last_heard", blackout.falls().stream().map(it -> it.faultNanos() + 1));
    events.put("probe_sent", blackout.falls().stream().map(Fall::probedNanos));
    events.put("catalog_leader_elected", strike.electionNanos().stream());
    events.put("coordinator_active", blackout.reigns().stream().map(Reign::fromNanos));
    events.put("heir_has_draft", blackout.survivorsWork().stream().map(Work::draftedNanos));
    events.put("heir_has_sealed_log", blackout.survivorsWork().stream().map(Work::sealedNanos));
    events.put("server_declared_dead", blackout.recoveries().stream().map(Times::detectedNanos));
    events.put("log_fenced", blackout.recoveries().stream().map(Times::fencedNanos));
    events.put("heir_has_command", blackout.survivorsWork().stream().map(Work::toldNanos));
    events.put("heir_has_read_logs", blackout.survivorsWork().stream().map(Work::tailsReadNanos));
    events.put("heir_has_opened", blackout.survivorsWork().stream().map(Work::openedNanos));
    events.put("opens_recorded", blackout.recoveries().stream().map(Times::openedNanos));
    events.put("heir_has_been_asked", blackout.survivorsWork().stream().map(Work::askedNanos));
    events.put("get_answered", blackout.answers().map(Answers::getNanos));
    events.put("write_answered", blackout.answers().map(Answers::writeNanos));
    events.put("scan_answered", blackout.answers().map(Answers::scanNanos));
    events.put("heir_has_answered", blackout.survivorsWork().stream().map(Work::answeredNanos));
    events.put("shard_back", blackout.orphans().stream().map(Fall.Orphan::backNanos));
    events.put(
        "backlog_answered",
        untilAllAnswered.stream().map(it -> blackout.faultNanos() + it.toNanos()));
    var timeline = new ArrayList<Milestone>();
    events.forEach(
        (event, nanos) -> {
          List<Duration> times =
              nanos.map(blackout::sinceFault).filter(Duration::isPositive).sorted().toList();
          if (!times.isEmpty()) {
            timeline.add(
                new Milestone(
                    event,
                    times.size(),
                    Units.seconds(times.getFirst()),
                    until(50, times),
                    until(90, times),
                    until(100, times)));
          }
        });
    return timeline;
  }

  private static double until(int percent, List<Duration> ascending) {
    return Units.seconds(ascending.get(Math.ceilDiv(ascending.size() * percent, 100) - 1));
  }
}
