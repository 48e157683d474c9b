package io.refloat.drill.members;

import io.refloat.environment.Environment;
import io.refloat.protocol.Network;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/**
 * Keeps a member on the first member's clock by asking it again and again. The same calls show the
 * first member that another has gone silent, and the others that the first has.
 */
final class Timekeeper {
  private static final int FIRST_READINGS = 200;
  private static final int MOST_FIRST_READINGS = 3_000;
  private static final Duration EVERY = Duration.ofMillis(50);
  private static final Duration GOOD_ENOUGH = Duration.ofMillis(2);
  private static final int MOST_IN_A_ROW = 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);

  private final Environment environment;
  private final Network network;
  private final Roster roster;
  private final long originNanos;
  private final ClockFit fit;
  private final AtomicLongArray lastHeard;
  private volatile boolean stopped;

  Timekeeper(Environment environment, Network network, Roster roster) {
    this.environment = environment;
    this.network = network;
    this.roster = roster;
    fit = Roster.areOfOneMachine(roster.addresses()) ? ClockFit.ofThisMachine() : new ClockFit();
    originNanos = environment.nanos();
    lastHeard = new AtomicLongArray(roster.addresses().size());
  }

  long nanos() {
    return fit.theirsAt(ownNanos());
  }

  Duration error() {
    return fit.worstError(ownNanos());
  }

  /** On the first member: another asks for the time. */
  long answer(int member) {
    long now = ownNanos();
    lastHeard.set(member, now);
    return now;
  }

  /** Called once all members are there. Returns when the clock is set. */
  void start(Consumer<String> onSilence) throws InterruptedException {
    for (int member = 0; member < lastHeard.length(); member++) {
      lastHeard.set(member, ownNanos());
    }
    if (roster.member() > 0) {
      setClock();
    }
    fit.forgetErrors();
    environment.startDedicated("timekeeper", () -> keepOn(onSilence));
  }

  /** On a busy machine, every one of the first trips of a new process may be slow. */
  private void setClock() throws InterruptedException {
    for (int readings = 0;
        readings < FIRST_READINGS || (readings < MOST_FIRST_READINGS && !isGood()); ) {
      readings += read() ? 1 : 0;
      requireHeard(0);
    }
  }

  private boolean isGood() {
    return fit.error(ownNanos()).compareTo(GOOD_ENOUGH) <= 0;
  }

  void stop() {
    stopped = true;
  }

  private void keepOn(Consumer<String> onSilence) {
    try {
      while (!stopped) {
        if (roster.member() > 0) {
          readUntilGood();
          requireHeard(0);
        } else {
          for (int member = 1; member < lastHeard.length(); member++) {
            requireHeard(member);
          }
        }
        environment.sleep(EVERY);
      }
    } catch (InterruptedException | IllegalStateException e) {
      onSilence.accept(String.valueOf(e.getMessage()));
    }
  }

  /** On a busy machine a trip is quickest just after another, while its threads are awake. */
  private void readUntilGood() throws InterruptedException {
    for (int trip = 0; trip < MOST_IN_A_ROW; trip++) {
      if (!read() || isGood()) {
        return;
      }
    }
  }

  private boolean read() throws InterruptedException {
    long sent = ownNanos();
    try {
      network
          .call(roster.addresses().getFirst(), Wire.TIME, roster.member(), TIMEOUT)
          .thenAccept(theirs -> fit.add(sent, theirs, ownNanos()))
          .get();
      lastHeard.set(0, ownNanos());
      return true;
    } catch (ExecutionException e) {
      environment.sleep(EVERY);
      return false;
    }
  }

  private void requireHeard(int member) {
    if (ownNanos() - lastHeard.get(member) > LONGEST_SILENCE.toNanos()) {
      throw new IllegalStateException(
          roster.nameOf(member) + " has been silent for " + LONGEST_SILENCE.toSeconds() + " s");
    }
  }

  private long ownNanos() {
    return environment.nanos() - originNanos;
  }
}
