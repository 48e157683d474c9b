package io.refloat.protocol.lanes;

import static java.util.Comparator.comparingInt;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.refloat.protocol.sockets.DirectIoHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a port's streams, which wait for the disk. Each stream has one to itself, from its
 * first message on. Only past the limit do they share, and then take turns.
 */
final class LaneThreads {
  static final int MOST = 64;

  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(5);

  private final ThreadFactory threads = new DefaultThreadFactory("lane", true);

  // Guarded by this.
  private final List<Worker> workers = new ArrayList<>();
  private boolean closed;

  /** Counts as taken until {@code channel} closes. Null once the port has closed. */
  synchronized @Nullable EventLoop takeFor(Channel channel) {
    if (closed) {
      return null;
    }
    Worker worker = workers.stream().min(comparingInt(it -> it.lanes.get())).orElse(null);
    if (worker == null || (worker.lanes.get() > 0 && workers.size() < MOST)) {
      worker = new Worker();
      workers.add(worker);
    }
    AtomicInteger lanes = worker.lanes;
    lanes.incrementAndGet();
    channel.closeFuture().addListener(done -> lanes.decrementAndGet());
    return worker.loop;
  }

  /** Interrupts them, and waits a while for them to let go of the disk. */
  void close() throws InterruptedException {
    List<Worker> all;
    synchronized (this) {
      closed = true;
      all = List.copyOf(workers);
    }
    all.forEach(Worker::stop);
    long due = System.nanoTime() + LONGEST_CLOSE.toNanos();
    for (Worker worker : all) {
      var unused = worker.loop.awaitTermination(due - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private final class Worker implements ThreadFactory {
    final AtomicInteger lanes = new AtomicInteger();
    final EventLoop loop = new SingleThreadIoEventLoop(null, this, DirectIoHandler.newFactory());
    private volatile @Nullable Thread thread;

    @Override
    public Thread newThread(Runnable work) {
      Thread made = threads.newThread(work);
      thread = made;
      return made;
    }

    void stop() {
      loop.shutdownGracefully(0, LONGEST_CLOSE.toSeconds(), TimeUnit.SECONDS);
      Thread running = thread;
      if (running != null) {
        running.interrupt();
      }
    }
  }
}
