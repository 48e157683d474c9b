package io.refloat.coordinator.detection;

import io.refloat.coordinator.detection.DomainSilence.Stage;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.TimeWire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds racks and machines whose every node has fallen silent at once. It does no I/O, and is for
 * one thread at a time.
 *
 * <p>It has no clock, and counts rounds of probes. A round counts against a silent domain only if
 * most racks answered in it, so trouble of the observer's own, or of everything, blames nobody.
 */
final class DomainDetector {
  static final int ROUNDS_TO_GIVE_UP = 5;

  /** While all is well, each node is probed once in so many rounds, and each rack in every one. */
  private static final int ROUNDS_FOR_ALL = 8;

  /**
   * The kernel keeps a probe to a dead machine of its own subnet for seconds, in the buffer that
   * all probes share. So only this many absent nodes are tried at a time, in turn.
   */
  private static final int ABSENT_AT_ONCE = 20;

  /** A silence that lasts longer than a server's may is an outage, and no false alarm. */
  static final int LONGEST_STALL = Timeouts.PROBES_PER_SILENCE;

  /** By now every slower detector has noticed, and the hint is withdrawn. */
  private static final int ROUNDS_TO_DISMISS = 2 * LONGEST_STALL;

  /** Machines of so many racks do not fail together, but a slow observer misses them together. */
  private static final int RACKS_BEYOND_CHANCE = 3;

  /** What the detector finds. Called as it does, and must not call back. */
  interface Findings {
    /** Others are to be asked, whose word is given to {@link #observed}. */
    void suspected(DomainSilence silence);

    void lost(DomainSilence silence);

    /** Another node has heard it, so it gets no quick verdict. */
    void dismissed(DomainSilence silence);

    void ended(DomainSilence silence);
  }

  private final Findings findings;
  private final SilenceLimits limits = new SilenceLimits();
  private final Map<String, FailureDomain> racks = new TreeMap<>();
  private final Map<String, FailureDomain> machines = new TreeMap<>();
  private final List<DomainSilence> suspicions = new ArrayList<>();
  private Map<WatchedNode, ProbedNode> nodes = new HashMap<>();
  private long round;
  private int blindRounds;
  private int absentTurn;
  private long blameFrom;

  /** Until this round it may have missed echoes, and keeps a suspicion quiet until seconded. */
  private long trustedFrom;

  private boolean isSilenceScattered;

  DomainDetector(Findings findings) {
    this.findings = findings;
  }

  /** Says who there is. What is known of those who stay is kept. */
  void watch(List<WatchedNode> all) {
    Stream.concat(racks.values().stream(), machines.values().stream())
        .forEach(
            domain -> {
              domain.members.clear();
              domain.machines.clear();
            });
    Map<WatchedNode, ProbedNode> before = nodes;
    nodes = new HashMap<>();
    all.forEach(node -> add(before.computeIfAbsent(node, ProbedNode::new)));
    racks.values().removeIf(it -> it.members.isEmpty());
    machines.values().removeIf(it -> it.members.isEmpty());
  }

  private void add(ProbedNode member) {
    WatchedNode node = member.node;
    nodes.put(node, member);
    FailureDomain rack = racks.computeIfAbsent(node.rack(), it -> new FailureDomain(it, it));
    FailureDomain machine =
        machines.computeIfAbsent(
            TimeWire.machine(node.address().host(), node.rack()),
            it -> new FailureDomain(it, node.rack()));
    if (machine.members.isEmpty()) {
      rack.machines.add(machine);
    }
    rack.members.add(member);
    machine.members.add(member);
  }

  /** Judges the round that has ended, and says whom to probe in the next. */
  List<ProbedNode> nextRound() {
    round++;
    limits.nextRound();
    boolean counts = hearsMostRacks() && round >= blameFrom;
    boolean isSilenceEverywhere = surveyMachines();
    if (isSilenceEverywhere || blindRounds > 0) {
      trustedFrom = round + ROUNDS_TO_GIVE_UP;
    }
    var targets = new ArrayList<ProbedNode>();
    for (FailureDomain rack : racks.values()) {
      judge(rack, counts);
      for (FailureDomain machine : rack.machines) {
        if (rack.silence == null) {
          limits.shareStalls(rack, machine);
          judge(machine, counts && !isSilenceEverywhere);
        } else if (machine.silence != null && !machine.silence.isSuspected()) {
          machine.silence = null; // it is the rack's
        }
      }
      rack.members.forEach(ProbedNode::endRound);
      chooseTargets(rack, targets);
    }
    pairSilentRacks();
    if (round % (2 * ROUNDS_FOR_ALL) == 0) {
      chooseAbsent(targets);
    }
    targets.forEach(ProbedNode::probed);
    suspicions.removeIf(it -> !it.isSuspected() || isOld(it));
    return targets;
  }

  /** Another node has found the domain silent or not, when it was put that question. */
  void observed(DomainSilence silence, int question, boolean answers) {
    if (silence.inquiry.isOutOfDate(question)) {
      return;
    }
    if (answers) {
      heardOtherwise(silence);
    } else {
      silence.inquiry.seconded(question);
    }
  }

  /** The domain has answered another node, or a call. */
  void heardOtherwise(DomainSilence silence) {
    boolean isPutOff = silence.inquiry.dispute() && silence.stage == Stage.SUSPECTED;
    if (!isPutOff && silence.stage != Stage.DISMISSED) {
      silence.stage = Stage.DISMISSED;
      findings.dismissed(silence);
    }
  }

  SilentNodes silentNodes() {
    if (suspicions.isEmpty()) {
      return SilentNodes.NONE;
    }
    List<DomainSilence> shown = suspicions.stream().filter(it -> it.isShown).toList();
    List<DomainSilence> lost = shown.stream().filter(it -> it.stage == Stage.LOST).toList();
    return new SilentNodes(addressesOf(shown), addressesOf(lost), racksOf(shown), racksOf(lost));
  }

  /** A file node that answers from each rack that does. */
  Stream<WatchedNode> observers() {
    return racks.values().stream()
        .filter(rack -> rack.silence == null)
        .flatMap(
            rack ->
                rack.members.stream()
                    .filter(it -> it.node.isFileNode() && it.answeredWithin(0))
                    .limit(1))
        .map(it -> it.node);
  }

  private void pairSilentRacks() {
    List<DomainSilence> silent =
        racks.values().stream().flatMap(it -> Stream.ofNullable(it.silence)).toList();
    silent.forEach(one -> silent.forEach(one::accompany));
  }

  /** Racks come back one by one from a trouble that most had, so the last get as long again. */
  private boolean hearsMostRacks() {
    int heard = 0;
    int present = 0;
    for (FailureDomain rack : racks.values()) {
      heard += rack.any(ProbedNode::isHeard) ? 1 : 0;
      present += rack.any(DomainDetector::isPresent) ? 1 : 0;
    }
    blindRounds = 2 * heard > present ? 0 : Math.min(blindRounds + 1, LONGEST_STALL);
    excuse(blindRounds);
    return blindRounds == 0;
  }

  /** Returns whether so many machines are silent that the fault must be the network's, or ours. */
  private boolean surveyMachines() {
    LongSummaryStatistics byRack =
        racks.values().stream()
            .filter(rack -> rack.silence == null)
            .mapToLong(rack -> rack.machines.stream().filter(this::hasJustFallenSilent).count())
            .filter(it -> it > 0)
            .summaryStatistics();
    isSilenceScattered = byRack.getCount() >= RACKS_BEYOND_CHANCE;
    return isSilenceScattered && byRack.getSum() > racks.size();
  }

  private boolean hasJustFallenSilent(FailureDomain machine) {
    return machine.silence != null && !isOld(machine.silence) && !machine.any(ProbedNode::isHeard);
  }

  /** Says that the observer has seen nothing for so many rounds' time, as when it was paused. */
  void excuse(long rounds) {
    if (rounds >= ROUNDS_TO_GIVE_UP) {
      blameFrom = Math.max(blameFrom, round + Math.min(rounds, LONGEST_STALL));
    }
  }

  private void judge(FailureDomain domain, boolean counts) {
    DomainSilence silence = domain.silence;
    if (domain.any(ProbedNode::isHeard)) {
      if (silence != null) {
        end(silence);
      }
    } else if (silence != null || isInDoubt(domain)) {
      domain.silence = silence == null ? new DomainSilence(domain, round) : silence;
      if (isOld(domain.silence)) {
        domain.silence.stage = Stage.DISMISSED;
      }
      if (counts) {
        advance(domain.silence);
      }
    }
  }

  private void advance(DomainSilence silence) {
    silence.rounds++;
    boolean isStallLikely =
        (isSilenceScattered && !silence.domain.isRack()) || beganAmidARecovery(silence);
    SilenceLimits.Limit limit = limits.of(silence.domain, isStallLikely);
    Inquiry inquiry = silence.inquiry;
    if (silence.stage == Stage.BRIEF && silence.rounds >= limit.toSuspect()) {
      silence.stage = Stage.SUSPECTED;
      silence.isShown = round >= trustedFrom;
      suspicions.add(silence);
      inquiry.begin(silence.rounds);
      findings.suspected(silence);
    } else if (silence.stage == Stage.SUSPECTED && inquiry.asksAgainIn(silence.rounds)) {
      findings.suspected(silence);
    }
    silence.isShown |= inquiry.isSeconded();
    if (silence.stage == Stage.SUSPECTED
        && inquiry.allowsVerdictIn(silence.rounds)
        && silence.rounds >= limit.toGiveUp()) {
      silence.stage = Stage.LOST;
      silence.hadVerdict = true;
      silence.lostAt = round;
      findings.lost(silence);
    }
  }

  /** A rack's heirs fill their machines, which then stall. A second recovery would add to that. */
  private boolean beganAmidARecovery(DomainSilence silence) {
    return suspicions.stream()
        .anyMatch(
            it -> it.domain.isRack() && it.stage == Stage.LOST && it.lostAt < silence.beganAt);
  }

  private void end(DomainSilence silence) {
    silence.domain.silence = null;
    limits.learnFromEndOf(silence);
    findings.ended(silence);
    silence.stage = Stage.DISMISSED;
  }

  /** One that has long been away casts no doubt on its neighbours. */
  private static boolean isPresent(ProbedNode node) {
    return node.answeredWithin(ROUNDS_TO_DISMISS);
  }

  private static boolean isInDoubt(FailureDomain domain) {
    return domain.any(it -> it.isAwaited() && isPresent(it));
  }

  private boolean isOld(DomainSilence silence) {
    return round - silence.beganAt > ROUNDS_TO_DISMISS;
  }

  /**
   * Where a node has lately missed a probe, all that could vouch for it are probed. Otherwise those
   * that answer take turns, and those that have long been away are tried now and then.
   */
  private void chooseTargets(FailureDomain rack, List<ProbedNode> targets) {
    int size = rack.members.size();
    for (int due = Math.ceilDiv(size, ROUNDS_FOR_ALL), seen = 0; due > 0 && seen < size; seen++) {
      rack.turn = (rack.turn + 1) % size;
      if (rack.silence == null && rack.members.get(rack.turn).answeredWithin(0)) {
        targets.add(rack.members.get(rack.turn));
        due--;
      }
    }
    for (FailureDomain machine : rack.machines) {
      boolean isInDoubt = rack.silence != null || isInDoubt(machine);
      for (ProbedNode member : machine.members) {
        if (isPresent(member) ? isInDoubt : !member.isAwaited()) {
          targets.add(member);
        }
      }
    }
  }

  private void chooseAbsent(List<ProbedNode> targets) {
    List<ProbedNode> absent =
        racks.values().stream()
            .flatMap(rack -> rack.members.stream())
            .filter(it -> !isPresent(it) && it.isAwaited())
            .toList();
    for (int i = 0; i < Math.min(absent.size(), ABSENT_AT_ONCE); i++) {
      absentTurn = (absentTurn + 1) % absent.size();
      targets.add(absent.get(absentTurn));
    }
  }

  private static Set<String> addressesOf(List<DomainSilence> silences) {
    return silences.stream()
        .flatMap(it -> it.nodes.stream())
        .map(it -> it.address().toString())
        .collect(Collectors.toSet());
  }

  private static Set<String> racksOf(List<DomainSilence> silences) {
    return silences.stream()
        .filter(it -> it.domain.isRack())
        .map(it -> it.domain.rack)
        .collect(Collectors.toSet());
  }
}
