package io.refloat.protocol;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Time passes only as the test says, and a thread's work is kept for the test to run. */
public class HeldTime implements Environment {
  private record Due(long nanos, Runnable action) {}

  private record Started(String name, Runnable work) {}

  private final Queue<Due> alarms = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
  private final List<Started> threads = new ArrayList<>();
  private final Random random = new Random(1);
  private long nanos;
  private int rings;

  public void pass(Duration time) {
    long end = nanos + time.toNanos();
    while (!alarms.isEmpty() && alarms.element().nanos <= end) {
      Due due = alarms.remove();
      nanos = due.nanos;
      rings++;
      due.action.run();
    }
    nanos = end;
  }

  public int rings() {
    return rings;
  }

  /** The work of the threads of that name that were started since this was last asked. */
  public List<Runnable> takeThreads(String name) {
    List<Started> named = threads.stream().filter(it -> it.name.equals(name)).toList();
    threads.removeAll(named);
    return named.stream().map(Started::work).toList();
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMicros() {
    return nanos / 1_000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Alarm after(Duration delay, Runnable action) {
    var due = new Due(nanos + delay.toNanos(), action);
    alarms.add(due);
    return () -> alarms.remove(due);
  }

  @Override
  public Thread start(String name, Runnable work) {
    threads.add(new Started(name, work));
    return Thread.currentThread();
  }

  @Override
  public Thread startDedicated(String name, Runnable work) {
    return start(name, work);
  }
}
