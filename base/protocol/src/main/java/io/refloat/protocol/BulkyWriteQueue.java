package io.refloat.protocol;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a port takes bulky writes, of which it has room for only a few at a time. A
 * caller announces its bytes, and sends them when its turn comes.
 *
 * <p>The connection whose last turn is longest ago goes next. So one that stops waiting keeps its
 * place for when it asks again, and nobody waits for it meanwhile.
 *
 * <p>The room is the handler's, which would stand idle behind a slow link. So a slow upload gives
 * it up until the request is whole. Its bytes lie in the network's buffers meanwhile, and only
 * other slow connections wait for those. Thread-safe.
 */
final class BulkyWriteQueue {
  /** A turn costs its caller nothing, so one that falls behind stops keeping others out. */
  static final Duration CHECKED_EVERY = Duration.ofMillis(250);

  /** By the last its request must be whole. After that it is its handler's alone to count. */
  static final int CHECKS = 20;

  /** An upload is slow while it is behind the pace that would end it by this check. */
  private static final int QUICK_CHECKS = 4;

  /** The call that waits. Neither of its commands is given under the queue's lock. */
  interface Waiter {
    void goAhead();

    void askAgain();

    /** How much of its request has come. */
    long arrivedBytes();
  }

  private enum Stage {
    WAITING,
    /** It has been told to go ahead, and is watched. */
    GRANTED,
    OVER
  }

  private static final class Place {
    final Set<Turn> waiting = new LinkedHashSet<>();
    long number;

    /** Its last request found no room further in, where a request can be many times as large. */
    boolean goesAlone;

    /** Its last upload was. */
    boolean isSlow;

    Place(long number) {
      this.number = number;
    }
  }

  private final long roomBytes;
  private final long bufferBytes;
  private final Environment environment;

  // Guarded by this, as are the places and the turns.
  private final Map<Object, Place> placeOfConnection = new WeakHashMap<>();
  private final NavigableMap<Long, Place> waitingPlaces = new TreeMap<>();
  private long lastNumber;
  private long countedBytes;
  private long grantedBytes;

  /** A slow connection also waits while the turns under way have announced {@code bufferBytes}. */
  BulkyWriteQueue(long roomBytes, long bufferBytes, Environment environment) {
    this.roomBytes = roomBytes;
    this.bufferBytes = bufferBytes;
    this.environment = environment;
  }

  /** The place lasts for as long as somebody else holds on to {@code connection}. */
  synchronized Turn turnOf(Object connection, int bytes, Waiter waiter) {
    return new Turn(
        placeOfConnection.computeIfAbsent(connection, unused -> new Place(++lastNumber)),
        bytes,
        waiter);
  }

  private void change(Runnable change) {
    List<Turn> granted = new ArrayList<>();
    synchronized (this) {
      change.run();
      for (Turn next = nextInLine(); next != null; next = nextInLine()) {
        if (countedBytes > 0 && countedBytes + next.bytesToCount() > roomBytes) {
          break;
        }
        next.grant();
        granted.add(next);
      }
    }
    granted.forEach(turn -> turn.waiter.goAhead());
  }

  private @Nullable Turn nextInLine() {
    for (Place place : waitingPlaces.values()) {
      if (!place.isSlow || grantedBytes < bufferBytes) {
        return place.waiting.iterator().next();
      }
    }
    return null;
  }

  private void renumber(Place place, long number) {
    if (waitingPlaces.remove(place.number) != null) {
      waitingPlaces.put(number, place);
    }
    place.number = number;
  }

  /** One call's wait, and then its room. */
  final class Turn {
    private final Place place;
    private final int bytes;
    private final Waiter waiter;
    private Stage stage = Stage.WAITING;
    private Environment.Alarm alarm = () -> {};
    private long wanted;
    private long counted;
    private boolean wasSlow;
    private int holders = 1;

    /** The number that its place returns to if it finds no room further in. Otherwise 0. */
    private long secondChance;

    private Turn(Place place, int bytes, Waiter waiter) {
      this.place = place;
      this.bytes = bytes;
      this.waiter = waiter;
    }

    /** Called once, before anything else. */
    void waitFor(Duration patience) {
      change(
          () -> {
            place.waiting.add(this);
            waitingPlaces.put(place.number, place);
            alarm = environment.after(patience, this::stopWaiting);
          });
    }

    /** Keeps the room past the call's {@link #end}, until the result is run, once. */
    Runnable keep() {
      synchronized (BulkyWriteQueue.this) {
        holders++;
      }
      return () -> end(false);
    }

    /**
     * Called once, when the call has ended. A request that {@code lackedRoom} beside others gets
     * one more turn, alone. With more, a caller that is always refused would keep all others out.
     */
    void end(boolean lackedRoom) {
      change(
          () -> {
            if (lackedRoom && secondChance != 0) {
              renumber(place, Math.min(place.number, secondChance));
              place.goesAlone = true;
            }
            if (stage == Stage.GRANTED) {
              place.isSlow = wasSlow;
            }
            if (--holders == 0) {
              leave();
            }
          });
    }

    private long bytesToCount() {
      return place.goesAlone ? Math.max(bytes, roomBytes) : bytes;
    }

    private void grant() {
      leave();
      stage = Stage.GRANTED;
      grantedBytes += bytes;
      wanted = bytesToCount();
      count(wanted);
      secondChance = place.goesAlone ? 0 : place.number;
      place.goesAlone = false;
      renumber(place, ++lastNumber);
      checkLater(1);
    }

    private void checkLater(int check) {
      alarm = environment.after(environment.stretched(CHECKED_EVERY), () -> check(check));
    }

    private void check(int check) {
      long arrived = waiter.arrivedBytes();
      boolean keepsPace = arrived >= (long) bytes * check / CHECKS;
      boolean isSlow = arrived < (long) bytes * Math.min(check, QUICK_CHECKS) / QUICK_CHECKS;
      change(
          () -> {
            wasSlow |= isSlow;
            place.isSlow |= isSlow;
            if (stage == Stage.GRANTED && keepsPace && check < CHECKS) {
              count(isSlow ? 0 : wanted);
              checkLater(check + 1);
            } else {
              leave();
            }
          });
    }

    private void count(long room) {
      countedBytes += room - counted;
      counted = room;
    }

    private void stopWaiting() {
      synchronized (BulkyWriteQueue.this) {
        if (stage != Stage.WAITING) {
          return;
        }
        leave();
      }
      waiter.askAgain();
    }

    private void leave() {
      alarm.cancel();
      if (place.waiting.remove(this) && place.waiting.isEmpty()) {
        waitingPlaces.remove(place.number);
      }
      if (stage == Stage.GRANTED) {
        grantedBytes -= bytes;
      }
      count(0);
      stage = Stage.OVER;
    }
  }
}
