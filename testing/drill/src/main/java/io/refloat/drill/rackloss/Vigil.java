package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.stage.Inspector;
import io.refloat.drill.stage.Session;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps calling a server that is to be lost from outside, whichever incarnation it has. Its loss is
 * put at the <em>sending</em> of the last call that it answered, so the blackout is never
 * understated. No silence is the fault while any server of the rack still answers.
 */
final class Vigil {
  private static final Duration EVERY = Duration.ofMillis(10);

  /**
   * Twice this is less than any detection takes, so the probe is on its way before any shard is
   * back. Turns are counted, and not time, because a pause of this process shows nothing.
   */
  private static final int TURNS_FOR_AN_ANSWER = 5;

  private static final int WITNESSES = 3;

  /** After this a server is called again, and the rest of its rack are asked. */
  private static final Duration SILENCE = Duration.ofMillis(500);

  /** After this it is probed though others answer, since it may be evicted by itself. */
  private static final int TURNS_ALONE = 100;

  /** A busy member hears even a healthy server only after a second. */
  private static final Duration FOR_THE_ROLL = Duration.ofSeconds(3);

  /** In a row, after which the fault stands. The first may have met a pause of this process. */
  private static final int SILENT_ROLLS = 2;

  /** However late an answer comes, it shows that the server was there when the call was sent. */
  private static final Duration FOR_AN_ANSWER = Duration.ofSeconds(10);

  /** A shard is back within 60 s of detection, which takes under 10 s. */
  private static final Duration LONGEST_RECOVERY = Duration.ofSeconds(70);

  private final DrillRun run;
  private final Session session;
  private final Inspector inspector;
  private final Probe probe;
  private final List<ServerStatus> rack;
  private final List<ServerStatus> witnesses;
  private final Deque<Call> calls = new ArrayDeque<>();
  private long lastAnsweredNanos;
  private long usualTripNanos;
  private Victim victim;

  private record Call(long sentNanos, CompletableFuture<Optional<InspectReply>> answer) {
    boolean hasFailed() {
      return answer.isDone() && answer.join().isEmpty();
    }
  }

  /** Asks once, so that what the server holds is known even if the fault comes at once. */
  Vigil(DrillRun run, Session session, Probe probe, List<ServerStatus> rack) {
    this.run = run;
    this.session = session;
    this.probe = probe;
    this.rack = rack;
    inspector = session.inspector();
    int place = rack.indexOf(probe.server());
    witnesses =
        IntStream.rangeClosed(1, WITNESSES)
            .map(it -> it * rack.size() / (WITNESSES + 1))
            .filter(offset -> offset > 0)
            .distinct()
            .mapToObj(offset -> rack.get((place + offset) % rack.size()))
            .toList();
    CompletableFuture<Boolean> _ = callTheRoll(); // which connects
    lastAnsweredNanos = now();
    probe.heard(lastAnsweredNanos);
    victim =
        inspector
            .askAny(probe.server(), SILENCE.multipliedBy(4))
            .join()
            .map(Victim::of)
            .orElse(new Victim(name(), probe.server().getIncarnation(), 0, 0, 0));
  }

  /** Returns once the whole rack is gone and the probe's shards are back. */
  Fall keep(Duration longest) throws InterruptedException {
    long deadline = now() + longest.toNanos();
    while (true) {
      awaitSilence(deadline, longest);
      probe.sendLacking();
      long probedNanos = now();
      if (staysSilent(deadline, longest)) {
        return new Fall(victim, lastAnsweredNanos, probedNanos, probe.answers());
      }
    }
  }

  /** A probe burdens a server that is only slow, so it waits while others of the rack answer. */
  private void awaitSilence(long deadline, Duration longest) throws InterruptedException {
    List<CompletableFuture<Boolean>> asked = List.of();
    for (int turns = 1; ; turns++) {
      call();
      if (isHeard()) {
        requireTimeLeft(lastAnsweredNanos, deadline, longest);
        turns = 0;
      } else if (calls.stream().anyMatch(Call::hasFailed) || turns > TURNS_ALONE) {
        return;
      } else if (turns % TURNS_FOR_AN_ANSWER == 0) {
        boolean isUnusual = now() - calls.getFirst().sentNanos() > usualTripNanos;
        if (turns > TURNS_FOR_AN_ANSWER
            && isUnusual
            && asked.stream().noneMatch(it -> it.getNow(false))) {
          return;
        }
        asked = witnesses.stream().map(this::answers).toList();
      }
    }
  }

  private CompletableFuture<Boolean> answers(ServerStatus server) {
    return inspector.askAny(server, FOR_THE_ROLL).thenApply(Optional::isPresent);
  }

  private boolean staysSilent(long deadline, Duration longest) throws InterruptedException {
    long rackHeardNanos = now();
    long askedNanos = rackHeardNanos;
    CompletableFuture<Boolean> rackAnswers = CompletableFuture.completedFuture(true);
    boolean told = false;
    int silentRolls = 0;
    for (call(); !isHeard(); call()) {
      probe.sendLacking();
      if (hasPassed(SILENCE, askedNanos) && rackAnswers.isDone()) {
        if (!told) {
          run.step(name() + " has gone silent");
          told = true;
        }
        if (rackAnswers.join()) {
          silentRolls = 0;
          rackHeardNanos = askedNanos;
          requireTimeLeft(rackHeardNanos, deadline, longest);
        } else if (probe.isOver() || ++silentRolls == SILENT_ROLLS) {
          awaitAnswers(rackHeardNanos);
          return true;
        }
        askedNanos = now();
        rackAnswers = callTheRoll();
      }
    }
    if (told) {
      run.step(name() + " answers again, so that was not the fault");
    }
    return false;
  }

  /** The fault stands from here on, even if the rack returns. */
  private void awaitAnswers(long rackHeardNanos) throws InterruptedException {
    while (!probe.isOver() && !hasPassed(LONGEST_RECOVERY, rackHeardNanos)) {
      probe.sendLacking();
      Thread.sleep(EVERY);
    }
    long unanswered = probe.unanswered();
    if (unanswered > 0) {
      run.violations()
          .add(
              "%d shards of %s had not answered their probe after %d s"
                  .formatted(unanswered, name(), LONGEST_RECOVERY.toSeconds()));
    }
  }

  private CompletableFuture<Boolean> callTheRoll() {
    return rack.stream()
        .map(this::answers)
        .reduce((some, other) -> some.thenCombine(other, Boolean::logicalOr))
        .orElseThrow();
  }

  /** Waits a little, and sends a call unless the last one may yet be answered soon. */
  private void call() throws InterruptedException {
    Call last = calls.peekLast();
    if (last == null || last.answer().isDone() || hasPassed(SILENCE, last.sentNanos())) {
      calls.removeIf(Call::hasFailed);
      calls.add(new Call(now(), inspector.askAny(probe.server(), FOR_AN_ANSWER)));
    }
    Thread.sleep(EVERY);
  }

  /** Takes note of an answer, if one has come, and forgets the calls before it. */
  private boolean isHeard() {
    for (Call call : calls.reversed()) {
      Optional<InspectReply> answer = call.answer().getNow(Optional.empty());
      if (answer.isPresent()) {
        victim = Victim.of(answer.get());
        lastAnsweredNanos = call.sentNanos();
        // The slowest of late, which a member with a backlog of its own sees all the time.
        usualTripNanos = Math.max(now() - lastAnsweredNanos, usualTripNanos / 10 * 9);
        probe.heard(lastAnsweredNanos);
        calls.removeIf(it -> it.sentNanos() <= call.sentNanos());
        return true;
      }
    }
    return false;
  }

  private static void requireTimeLeft(long heardNanos, long deadline, Duration longest) {
    if (heardNanos > deadline) {
      throw new IllegalStateException(
          "no fault came within %d s: the rack still answers".formatted(longest.toSeconds()));
    }
  }

  private boolean hasPassed(Duration time, long sinceNanos) {
    return now() - sinceNanos >= time.toNanos();
  }

  private long now() {
    return session.load().now();
  }

  private String name() {
    return probe.server().getName();
  }
}
