package io.refloat.coordinator.waves;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.wave.WaveReply;
import io.refloat.protocol.wave.WavesGrpc;
import io.refloat.protocol.waves.Notices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Sends letters to servers. Where many are for one rack they go in one call, to a <em>relay</em>
 * there that passes them on. A relay that is late is replaced by a second, and that by direct
 * calls, so its failure costs time and nothing else. For any thread, and it never blocks.
 */
public final class WaveSender {
  /** For fewer servers of a rack, calling each is about as cheap, and saves a hop. */
  public static final int USUAL_FEWEST_TO_RELAY = 6;

  /** So many servers of each rack are tried in turn. */
  static final int RELAYS = 2;

  /** Larger letters are worth a call each, and would keep the others of their wave waiting. */
  private static final int LARGEST_RELAYED_BYTES = 64 << 10;

  private final Network network;
  private final Environment environment;
  private final Timeouts timeouts;
  private final RelayWatch watch;
  private final int fewestToRelay;
  private final Function<String, List<Address>> serversIn;

  // Guarded by this.
  private final Map<String, Outbox> outboxes = new HashMap<>();

  /** The letters that wait for a rack's next wave. */
  private static final class Outbox {
    List<Letter> waiting = new ArrayList<>();

    /** Until then more is likely to follow the last wave, so that letters gain by waiting. */
    long busyUntilNanos;

    long dueNanos;
  }

  /**
   * @param serversIn those of a rack that are not suspected, always in the same order. The first
   *     are its relays, and so have their connections
   */
  public WaveSender(
      Network network,
      Environment environment,
      Timeouts timeouts,
      int fewestToRelay,
      Function<String, List<Address>> serversIn) {
    this.network = network;
    this.environment = environment;
    this.timeouts = timeouts;
    this.watch = new RelayWatch(environment, timeouts);
    this.fewestToRelay = fewestToRelay;
    this.serversIn = serversIn;
  }

  /** Sends the letters at once, with all that were waiting for their racks. */
  public void send(List<Letter> letters) {
    sendWithin(Duration.ZERO, letters);
  }

  /** Amid a recovery's waves, the letters may wait so long for others to join them. */
  public void sendWithin(Duration wait, List<Letter> letters) {
    var byRack = new LinkedHashMap<String, List<Letter>>();
    for (Letter letter : letters) {
      if (network.version().allows(Feature.RELAYED_WAVES)
          && letter.own().getSerializedSize() <= LARGEST_RELAYED_BYTES) {
        byRack.computeIfAbsent(letter.rack(), _ -> new ArrayList<>()).add(letter);
      } else {
        sendDirectly(letter);
      }
    }
    byRack.forEach(
        (rack, ofRack) -> {
          if (!hold(rack, ofRack, wait)) {
            flush(rack);
          }
        });
  }

  /** Returns whether the letters can be left to an alarm. */
  private synchronized boolean hold(String rack, List<Letter> letters, Duration wait) {
    long now = environment.nanos();
    Outbox outbox = outboxes.computeIfAbsent(rack, _ -> idleOutbox(now));
    boolean wasEmpty = outbox.waiting.isEmpty();
    outbox.waiting.addAll(letters);
    if (wait.isZero() || now - outbox.busyUntilNanos >= 0) {
      return false;
    }
    long due = now + wait.toNanos();
    if (wasEmpty || due - outbox.dueNanos < 0) {
      outbox.dueNanos = due;
      environment.after(wait, () -> environment.start("wave", () -> flushIfDue(rack, due)));
    }
    return true;
  }

  private static Outbox idleOutbox(long nowNanos) {
    var outbox = new Outbox();
    outbox.busyUntilNanos = nowNanos;
    return outbox;
  }

  private void flushIfDue(String rack, long dueNanos) {
    synchronized (this) {
      Outbox outbox = outboxes.get(rack);
      if (outbox == null || outbox.dueNanos != dueNanos) {
        return;
      }
    }
    flush(rack);
  }

  private void flush(String rack) {
    List<Letter> letters;
    boolean isRelayed;
    synchronized (this) {
      Outbox outbox = outboxes.computeIfAbsent(rack, _ -> idleOutbox(environment.nanos()));
      letters = unanswered(outbox.waiting);
      outbox.waiting = new ArrayList<>();
      isRelayed = letters.stream().map(Letter::to).distinct().count() >= fewestToRelay;
      if (isRelayed) {
        outbox.busyUntilNanos = environment.nanos() + timeouts.late().toNanos();
      }
    }
    relay(letters, isRelayed ? relaysOf(rack) : List.of());
  }

  private List<Address> relaysOf(String rack) {
    return serversIn.apply(rack).stream().filter(it -> !watch.wasLate(it)).limit(RELAYS).toList();
  }

  /** Tries the relays in turn, and then sends the letters directly. A late answer still counts. */
  private void relay(List<Letter> letters, List<Address> relays) {
    if (relays.isEmpty() || letters.isEmpty()) {
      letters.forEach(this::sendDirectly);
      return;
    }
    Address relay = relays.getFirst();
    var wave = new Wave(letters, relay);
    Duration slack = environment.stretched(timeouts.probeInterval());
    Duration gathering = wave.longestHold().plus(slack);
    var isSettled = new AtomicBoolean();
    Runnable tryNext =
        () -> {
          if (!isSettled.getAndSet(true)) {
            watch.noteLate(relay);
            relay(unanswered(letters), relays.subList(1, relays.size()));
          }
        };
    CompletableFuture<WaveReply> call =
        network.call(relay, WavesGrpc.getPassMethod(), wave.request(gathering), timeouts.call());
    watch.follow(relay, call, gathering.plus(slack), tryNext);
    call.whenComplete(
        (reply, failure) -> {
          if (failure != null) {
            tryNext.run();
          } else {
            answered(wave, reply, !isSettled.getAndSet(true));
          }
        });
  }

  private void answered(Wave wave, WaveReply reply, boolean isInTime) {
    List<Letter> left = wave.takeAnswers(reply);
    if (!isInTime) {
      return;
    }
    for (Letter letter : left) {
      if (letter.needsAnswer()) {
        sendDirectly(letter);
      } else {
        letter.answer().completeExceptionally(Status.DEADLINE_EXCEEDED.asRuntimeException());
      }
    }
  }

  private static List<Letter> unanswered(List<Letter> letters) {
    return letters.stream().filter(it -> !it.answer().isDone()).toList();
  }

  private void sendDirectly(Letter letter) {
    Notices.Recipient server =
        new Notices.Recipient() {
          @Override
          public <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
            return network.call(letter.to(), method, request, timeouts.call());
          }
        };
    Network.withoutThrowing(
            () -> Notices.deliver(Notices.merge(letter.shared(), letter.own()), server))
        .whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                letter.answer().complete(answer);
              } else {
                letter.answer().completeExceptionally(failure);
              }
            });
  }
}
