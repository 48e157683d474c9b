package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.stage.Inspector;
import io.refloat.drill.stage.Session;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps calling a server that is to be lost from outside. The fault is put at the <em>sending</em>
 * of the last call that it answered, so the blackout is never understated.
 */
final class Vigil {
  private static final Duration EVERY = Duration.ofMillis(10);

  /** Less than any detection takes, so the probe is on its way before any shard is back. */
  private static final Duration UNTIL_PROBING = Duration.ofMillis(100);

  /** A server that answers within this has only stalled. */
  private static final Duration SILENCE = Duration.ofMillis(500);

  private final DrillRun run;
  private final Session session;
  private final Inspector inspector;
  private final Probe probe;
  private long lastAnsweredNanos;
  private InspectReply lastAnswer;

  /** Fails if the server is gone already. */
  Vigil(DrillRun run, Session session, Probe probe) {
    this.run = run;
    this.session = session;
    this.probe = probe;
    inspector = session.inspector();
    lastAnsweredNanos = session.load().now();
    lastAnswer = inspector.requireAll(List.of(probe.server())).getFirst();
  }

  /** Returns once the server is gone and the probe's shards are back. */
  Fall keep(Duration longest) throws InterruptedException {
    long deadline = session.load().now() + longest.toNanos();
    while (true) {
      while (answers(UNTIL_PROBING)) {
        if (lastAnsweredNanos > deadline) {
          throw new IllegalStateException(
              "no fault came within %d s: %s still answers".formatted(longest.toSeconds(), name()));
        }
      }
      CompletableFuture<List<Orphan>> orphans = probe.send();
      long probedNanos = session.load().now();
      run.step(name() + " has gone silent");
      if (staysSilentThrough(orphans)) {
        return new Fall(Victim.of(lastAnswer), lastAnsweredNanos, probedNanos, orphans.join());
      }
      run.step(name() + " answers again, so that was not the fault");
    }
  }

  /** A server that only stalled may answer the probe first, so one more call follows that. */
  private boolean staysSilentThrough(CompletableFuture<?> probing) throws InterruptedException {
    for (boolean over = false; !over; ) {
      over = probing.isDone();
      if (answers(SILENCE)) {
        return false;
      }
    }
    return true;
  }

  private boolean answers(Duration within) throws InterruptedException {
    Thread.sleep(EVERY);
    long sentNanos = session.load().now();
    Optional<InspectReply> answer = inspector.ask(probe.server(), within).join();
    if (answer.isPresent()) {
      lastAnswer = answer.get();
      lastAnsweredNanos = sentNanos;
    }
    return answer.isPresent();
  }

  private String name() {
    return probe.server().getName();
  }
}
