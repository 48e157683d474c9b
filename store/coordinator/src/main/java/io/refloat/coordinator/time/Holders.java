package io.refloat.coordinator.time;

import io.refloat.environment.Timeouts;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The machines whose servers may have a copy of the running time. A machine that was suspended is
 * behind and cannot tell. If its time were copied or confirmed, a server that wakes later could
 * bring the right one, and everything stamped meanwhile would age at once. So a time is
 * <em>backed</em> only while two machines show it, or while none is left that could know better.
 *
 * <p>Moments are on the coordinator's monotonic clock.
 */
final class Holders {
  private record Refusal(long offsetMicros, long atMicros) {}

  /** A server's report, which was made at some moment between these two. */
  private record Word(long madeAfterMicros, long arrivedMicros) {}

  private final String own;
  private final long latelyMicros;
  private final long refusalLastsMicros;

  /** Since the last cold start. One that was evicted stays, for it may only be asleep. */
  private final Set<String> others = new HashSet<>();

  /** The coordinator's own machine is one too. */
  private boolean ownHolds;

  private final Map<String, Word> showedTime = new HashMap<>();
  private final Map<String, Word> showedGap = new HashMap<>();
  private final Map<String, Refusal> refusals = new HashMap<>();
  private long refusalsCountFrom = Long.MIN_VALUE;

  /** Until then the coordinator's own time may be a mere copy, and does not count as a second. */
  private boolean wasBacked;

  Holders(String own, Collection<String> earlier, Timeouts timeouts) {
    this.own = own;
    latelyMicros = timeouts.clockBacking().toNanos() / 1_000;
    // The coordinator's clock may have made one more small leap since.
    refusalLastsMicros = latelyMicros + timeouts.clockSkew().toNanos() / 1_000;
    others.addAll(earlier);
    ownHolds = others.remove(own);
  }

  /** A server there has the time, or is being told it. */
  void heard(String machine, boolean hasOpenGap, long madeAfterMicros, long now) {
    if (machine.equals(own)) {
      ownHolds = true;
    } else {
      others.add(machine);
    }
    // A moment that is still to come was on another coordinator's clock.
    long madeAfter = madeAfterMicros <= now ? madeAfterMicros : Long.MIN_VALUE;
    (hasOpenGap ? showedGap : showedTime).put(machine, new Word(madeAfter, now));
  }

  /**
   * A server there says that at an earlier moment its running time had at most that offset. Returns
   * an offset that most machines, and at least two, have lately said they are not past.
   */
  OptionalLong refused(String machine, long offsetMicros, long atMicros, long now) {
    refusals.put(machine, new Refusal(offsetMicros, atMicros));
    long from = Math.max(now - refusalLastsMicros, refusalsCountFrom);
    refusals.values().removeIf(it -> it.atMicros() < from || it.atMicros() > now);
    long voters =
        1
            + showedTime.entrySet().stream()
                .filter(
                    it ->
                        !it.getKey().equals(own)
                            && now - it.getValue().arrivedMicros() <= refusalLastsMicros)
                .count();
    return refusals.values().stream()
        .mapToLong(Refusal::offsetMicros)
        .sorted()
        .skip(Math.max(voters / 2, 1))
        .findFirst();
  }

  /** They were made against a time that has since been found far behind. */
  void forgetRefusals(long now) {
    refusalsCountFrom = now;
  }

  /** The coordinator must take the time from servers again. */
  void lostTime() {
    wasBacked = false;
    showedTime.clear();
    showedGap.clear();
    refusals.clear();
  }

  void awaitNewWord() {
    showedTime.clear();
  }

  /** After a cold start nobody else has the time. */
  void forget() {
    lostTime();
    others.clear();
    ownHolds = false;
  }

  boolean areNone() {
    return others.isEmpty();
  }

  /**
   * Counts only reports that were made lately. One that has just arrived may have waited in the
   * network for as long as this machine was suspended. Ask only while the coordinator has a time.
   */
  boolean backTheTime(long now) {
    boolean isBacked = isBackedBy(it -> it.madeAfterMicros() >= now - latelyMicros);
    wasBacked |= isBacked;
    return isBacked;
  }

  /** Counts all that have arrived lately, so that slow or lost answers cause no cold start. */
  boolean seemToBackTheTime(long now) {
    return isBackedBy(it -> it.arrivedMicros() >= now - latelyMicros);
  }

  private boolean isBackedBy(Predicate<Word> isRecent) {
    long showing =
        showedTime.entrySet().stream()
            .filter(it -> isRecent.test(it.getValue()))
            .filter(it -> !(wasBacked && it.getKey().equals(own)))
            .limit(2)
            .count();
    return showing + (wasBacked ? 1 : 0) >= 2 || noneCouldKnowBetter(isRecent);
  }

  /**
   * One machine's gap never counts unless another bears it out. The coordinator does not speak for
   * a server on its own machine while its time may be a mere copy of another machine's.
   */
  private boolean noneCouldKnowBetter(Predicate<Word> isRecent) {
    Predicate<String> isHeard = it -> has(showedTime, it, isRecent) || has(showedGap, it, isRecent);
    boolean awaitsOwn = ownHolds && !wasBacked && !others.isEmpty();
    return others.stream().allMatch(isHeard)
        && (!awaitsOwn || isHeard.test(own))
        && showedGap.values().stream().filter(isRecent).count() < 2;
  }

  private static boolean has(Map<String, Word> words, String machine, Predicate<Word> isRecent) {
    Word word = words.get(machine);
    return word != null && isRecent.test(word);
  }
}
