package io.refloat.coordinator.detection;

import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.probes.Observations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out whether nodes that miss this coordinator's probes are silent in other ways too. File
 * nodes elsewhere probe them, since the fault may lie in one link. They are also called, since a
 * firewall may have begun to drop only datagrams.
 */
record SecondOpinions(Address own, Network network, Timeouts timeouts) {
  private static final int OBSERVERS = 3;
  private static final int CALLED = 3;
  private static final int ROUNDS_PER_REHEARSAL = 30 * Timeouts.PROBES_PER_SILENCE;
  private static final int FIRST_REHEARSAL = Timeouts.PROBES_PER_SILENCE / 2;

  /** The few to ask, after so many questions that went without an answer. */
  static List<WatchedNode> choose(List<WatchedNode> observers, int unanswered) {
    var turns = new ArrayList<>(observers);
    Collections.rotate(turns, -OBSERVERS * unanswered);
    return turns.stream().limit(OBSERVERS).toList();
  }

  /** Tells {@code verdict}, any number of times, whether one of the {@code silent} has answered. */
  void ask(List<WatchedNode> observers, List<WatchedNode> silent, Consumer<Boolean> verdict) {
    List<Address> targets = targetsAmong(silent);
    Duration wait = timeouts.probeInterval().multipliedBy(3).dividedBy(2);
    for (WatchedNode observer : observers) {
      // One that hears neither us nor another observer may be deaf. Our echo alone may be late.
      var probed = new ArrayList<>(targets);
      probed.add(own);
      observers.stream()
          .filter(it -> !it.equals(observer))
          .map(WatchedNode::address)
          .forEach(probed::add);
      Observations.ask(network, observer.address(), probed, wait, timeouts.late())
          .thenAccept(
              answered -> {
                if (!answered.isEmpty()) {
                  verdict.accept(answered.stream().anyMatch(targets::contains));
                }
              });
    }
  }

  /** Runs {@code onAnswer} for each of a few of the {@code silent} that answers a call. */
  void call(List<WatchedNode> silent, Runnable onAnswer) {
    for (Address target : targetsAmong(silent).stream().limit(CALLED).toList()) {
      NodeVersions.ask(network, target, timeouts.late())
          .thenAccept(answer -> answer.ifPresent(_ -> onAnswer.run()));
    }
  }

  private static List<Address> targetsAmong(List<WatchedNode> silent) {
    return silent.stream()
        .sorted(Comparator.comparing(it -> !it.isFileNode()))
        .map(WatchedNode::address)
        .limit(Observations.MOST_ADDRESSES - OBSERVERS)
        .toList();
  }

  boolean isRehearsalDue(long round) {
    return round % ROUNDS_PER_REHEARSAL == FIRST_REHEARSAL;
  }

  /** A first call of its kind loads classes at both ends, for longer than a verdict can wait. */
  void rehearse(List<WatchedNode> observers) {
    for (WatchedNode observer : observers) {
      ask(List.of(observer), List.of(observer), _ -> {});
      call(List.of(observer), () -> {});
    }
  }
}
