package io.refloat.coordinator.detection;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses whom a round probes. Missed echoes mostly mean that the observer's own link is full, so
 * they must not multiply the probes. Guarded as its {@link DomainDetector} is.
 */
final class ProbeTargets {
  /** While all is well, each machine is probed at least once in so many rounds. */
  private static final int ROUNDS_FOR_ALL = 8;

  /** On different machines, so that one which stalls does not make its rack look silent. */
  private static final int ENOUGH_FOR_A_RACK = 3;

  /** Of a rack's nodes that are in doubt, while no verdict can follow. */
  private static final int RATION = 4;

  /**
   * The kernel keeps a probe to a dead machine of its own subnet for seconds, in the buffer that
   * all probes share. So only this many absent nodes are tried at a time, in turn.
   */
  private static final int ABSENT_AT_ONCE = 20;

  private int absentTurn;

  /**
   * Where a node has lately missed a probe, all that could vouch for it are probed, but only a few
   * in turn unless the next round {@code mayCount} against their machine. The others take turns.
   */
  void choose(
      FailureDomain rack, Predicate<FailureDomain> mayCount, long round, List<ProbedNode> targets) {
    if (rack.silence == null) {
      chooseInTurn(rack, targets);
    }
    var doubted = new ArrayList<ProbedNode>();
    for (FailureDomain machine : rack.machines) {
      if (rack.silence != null || machine.isInDoubt()) {
        List<ProbedNode> to = mayCount.test(machine) ? targets : doubted;
        machine.members.stream().filter(ProbedNode::isPresent).forEach(to::add);
      }
    }
    int count = Math.min(RATION, doubted.size());
    for (int i = 0; i < count; i++) {
      targets.add(doubted.get(Math.floorMod(round * count + i, doubted.size())));
    }
    rack.members.stream().filter(it -> !it.isPresent() && !it.isAwaited()).forEach(targets::add);
  }

  private static void chooseInTurn(FailureDomain rack, List<ProbedNode> targets) {
    int size = rack.members.size();
    int due =
        Math.max(
            Math.min(Math.ceilDiv(size, ROUNDS_FOR_ALL), ENOUGH_FOR_A_RACK),
            Math.ceilDiv(rack.machines.size(), ROUNDS_FOR_ALL));
    for (int seen = 0; due > 0 && seen < size; seen++) {
      rack.turn = (rack.turn + 1) % rack.machines.size();
      FailureDomain machine = rack.machines.get(rack.turn);
      machine.turn = (machine.turn + 1) % machine.members.size();
      ProbedNode member = machine.members.get(machine.turn);
      if (member.answeredWithin(0) && !machine.isInDoubt()) {
        targets.add(member);
        due--;
      }
    }
  }

  /** Those that have long been away are tried now and then. */
  void chooseAbsent(Collection<FailureDomain> racks, long round, List<ProbedNode> targets) {
    if (round % (2 * ROUNDS_FOR_ALL) != 0) {
      return;
    }
    List<ProbedNode> absent =
        racks.stream()
            .flatMap(rack -> rack.members.stream())
            .filter(it -> !it.isPresent() && it.isAwaited())
            .toList();
    for (int i = 0; i < Math.min(absent.size(), ABSENT_AT_ONCE); i++) {
      absentTurn = (absentTurn + 1) % absent.size();
      targets.add(absent.get(absentTurn));
    }
  }
}
