package io.refloat.environment.clock;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * How much the running time has gained on the clocks of clients while no other machine checked it.
 * Nothing says whose rate is wrong, so cells age at the slower one: the gain is taken off their
 * ages, at first by the server that found it, and then by {@linkplain
 * io.refloat.environment.TimeSteps#afterGain a step}. Safe to use from any thread.
 *
 * <p>A client brings back each reading that it is given, with its own clock. That bounds the offset
 * between the two, so no delay can pass for a gain. Older or short-lived clients show their clocks
 * only in passing. That bounds the offset from one side, so a delay that keeps growing does.
 *
 * <p>On the last of several machines, time that no client has borne out counts as gain too.
 */
public final class ClockGain {
  /** Any of them may be the only sound one. This only bounds the memory. */
  private static final int MOST_CLIENTS = 100_000;

  /** More clients are compared less often, until they show a gain. */
  private static final int CLIENTS_PER_PERIOD = 64;

  /** A gain that does not go on within so many comparisons was a suspension of the client. */
  private static final int COMPARISONS_AFTER_A_GAP = 4;

  /** Sound clocks differ by up to a millisecond a second: NTP slews each by half of that. */
  private static final long DRIFT_DIVISOR = 1_000;

  /**
   * Where a delay can pass for a gain, one that follows a gap bears out only so many times itself.
   */
  private static final int MOST_BORNE_OUT = 8;

  /** Tens of thousands of years. No difference of two such clocks overflows. */
  private static final Bounds POSSIBLE_CLOCKS = new Bounds(-(1L << 60), 1L << 60);

  /** A clock that requests show in passing, with no reading brought back. */
  public record Source(Kind kind, long id) {
    /** What the id names, and which of its clocks this is. */
    public enum Kind {
      CLIENT_AT_SENDING,
      CLIENT_AT_ADMISSION,
      WALL_OF_MACHINE
    }

    /** Spelled out, since each write from another machine asks. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Source it && kind == it.kind && id == it.id;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(id);
    }
  }

  private final LocalClock local;
  private final ClockLimits limits;
  private volatile long unrecorded;

  // Guarded by this.
  /** The one that was heard longest ago comes first. */
  private final Map<Long, Client> clients = new LinkedHashMap<>();

  /** The same for the clocks that are shown in passing. */
  private final Map<Source, Client> inPassing = new LinkedHashMap<>();

  private LocalClock.State looked;

  /** The running time, less its corrections and cold starts. Readings are of this. */
  private long elapsed;

  /** All that has been taken off ages, whoever found it. */
  private long counted;

  /** {@link #elapsed} less {@link #counted} when another machine last had a say. */
  private long undisputed;

  /** The same when another machine or a client last bore it out. */
  private long borneOut;

  ClockGain(LocalClock local, ClockLimits limits) {
    this.local = local;
    this.limits = limits;
    looked = local.now();
  }

  /** The gain that no step has made up for. Read it before the steps that it is to go with. */
  public long unrecorded() {
    return unrecorded;
  }

  /** Another machine has checked the running time, so no client can dispute what has passed. */
  synchronized void seconded() {
    undisputed = elapsed - counted;
    borneOut = undisputed;
  }

  /** A coordinator has told the time. It hears every client, so it counts what none bears out. */
  synchronized void told() {
    borneOut = elapsed - counted;
  }

  /** The running time has been decided with no other machine, though the cluster has several. */
  synchronized void unchecked() {
    // A connected client is heard at least this often.
    count(Math.max(elapsed - counted - borneOut - limits.skew() - limits.period(), 0));
  }

  private void count(long gain) {
    counted += gain;
    unrecorded = unrecorded() + gain;
  }

  /** A reading for a client to bring back. */
  public synchronized long read() {
    look();
    return elapsed;
  }

  /**
   * Takes in a client's monotonic clock, which was read after it had been given {@code reading}.
   *
   * @return after how many microseconds that client is to get its next reading
   */
  public synchronized long compare(long id, long clientMicros, OptionalLong reading) {
    if (!isPossible(clientMicros)) {
      throw new IllegalArgumentException("no clock shows " + clientMicros + " microseconds");
    }
    look();
    inPassing.remove(new Source(Source.Kind.CLIENT_AT_SENDING, id));
    Client client = hear(clients, id, clientMicros, limits.settling());
    client.compare(clientMicros, new Bounds(0, elapsed).nearestTo(reading.orElse(0)), false);
    long periods = client.comparisonsLeft > 0 ? 1 : 1 + clients.size() / CLIENTS_PER_PERIOD;
    return Math.min(periods * limits.period(), limits.skew());
  }

  /**
   * Takes in the clock by which a request that has just arrived was sent.
   *
   * @param isAlone if not, this is only what later requests are compared with
   * @return whether that clock is new here
   */
  public synchronized boolean compareInPassing(Source source, long micros, boolean isAlone) {
    boolean isWall = source.kind() == Source.Kind.WALL_OF_MACHINE;
    if (!isPossible(micros) || (!isWall && clients.containsKey(source.id()))) {
      return false;
    }
    look();
    Client known = inPassing.get(source);
    if (known != null) {
      boolean wasSetBack = isWall && micros < known.shown - limits.skew();
      if (elapsed - known.heardAt < limits.period() || (micros <= known.shown && !wasSetBack)) {
        return false;
      }
      if (wasSetBack || !isAlone) {
        inPassing.remove(source);
      }
    }
    // A clock that may be fast cannot say who has been silent for long.
    Client client = hear(inPassing, source, micros, isAlone ? Long.MAX_VALUE : limits.settling());
    client.mayHaveBeenDelay = known == null ? 0 : known.mayHaveBeenDelay;
    client.compare(micros, elapsed - limits.period(), true);
    return known == null;
  }

  private static boolean isPossible(long micros) {
    return POSSIBLE_CLOCKS.nearestTo(micros) == micros;
  }

  private <K> Client hear(Map<K, Client> among, K id, long micros, long longestSilence) {
    Client known = among.remove(id);
    for (Iterator<Client> oldest = among.values().iterator(); oldest.hasNext(); oldest.remove()) {
      if (elapsed - oldest.next().heardAt <= longestSilence && among.size() < MOST_CLIENTS) {
        break;
      }
    }
    Client client = known == null ? new Client(micros) : known;
    among.put(id, client);
    return client;
  }

  /** Call it every period, and whenever the steps have changed. */
  synchronized void look() {
    LocalClock.State now = local.now();
    long ran = looked.isAnchored() ? now.running() - looked.running() : 0;
    elapsed += new Bounds(0, now.monotonic() - looked.monotonic()).nearestTo(ran);
    // Either of these has made every cell younger.
    long madeUp =
        Math.max(-ran, 0) + Math.max(looked.steps().lowestShift() - now.steps().lowestShift(), 0);
    counted += Math.max(madeUp - unrecorded, 0);
    undisputed = Math.min(undisputed, elapsed - counted);
    borneOut = Math.min(borneOut, elapsed - counted);
    unrecorded = Math.max(unrecorded - madeUp, 0);
    looked = now;
  }

  private final class Client {
    long heardAt = elapsed;
    long shown;

    /** The most by which the time that ages cells may lead this clock. */
    long allowedLead;

    /** The most that {@link #elapsed} led by just after a gap, while comparisons are left. */
    long leadAfterGap;

    int comparisonsLeft;

    /** Until then, comparisons that show no further gain do not explain a gap away. */
    long watchedUntil;

    /**
     * What it has had counted in passing, up to a few seconds. A lead that falls by so much was a
     * delay, or another caller's clock, and must not count again when it returns.
     */
    long mayHaveBeenDelay;

    Client(long micros) {
      shown = micros;
      allowedLead = elapsed - counted - micros;
    }

    void compare(long micros, long reading, boolean isInPassing) {
      long silence = elapsed - heardAt;
      // By the slower clock, or a fast one would enlarge its own allowance.
      long drift = new Bounds(0, silence).nearestTo(micros - shown) / DRIFT_DIVISOR;
      heardAt = elapsed;
      // So a false clock can at worst stop cells from ageing.
      shown = Math.max(shown, micros);
      var lead = new Bounds(reading, elapsed).plus(-shown);
      allowedLead = Math.min(allowedLead + drift, lead.most() - counted + mayHaveBeenDelay);
      leadAfterGap += drift;
      long gain = Math.max(lead.least() - counted - allowedLead, 0);
      boolean goesOn = comparisonsLeft > 0 && lead.least() > leadAfterGap;
      boolean isGap = !goesOn && gain > limits.agreement();
      if (goesOn && isInPassing) {
        gain = Math.min(gain, MOST_BORNE_OUT * (lead.least() - leadAfterGap));
      }
      if (!isGap) {
        gain = Math.min(gain, elapsed - counted - undisputed);
        count(gain);
        borneOut = silence > 0 ? elapsed - counted : borneOut;
        mayHaveBeenDelay = isInPassing ? Math.min(mayHaveBeenDelay + gain, 2 * limits.skew()) : 0;
      }
      if (goesOn || (isGap && comparisonsLeft == 0)) {
        leadAfterGap = lead.most();
        comparisonsLeft = COMPARISONS_AFTER_A_GAP;
        // A steady gain that built up in a silence may need as long to show again.
        watchedUntil = isInPassing ? Math.max(watchedUntil, elapsed + silence) : 0;
      } else if (comparisonsLeft > 0
          && elapsed >= watchedUntil
          && --comparisonsLeft == 0
          && isGap) {
        allowedLead = lead.most() - counted;
      }
    }
  }
}
