package io.refloat.protocol;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.refloat.environment.EndlessLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that its thread lends to a {@link BlockingCaller} who is alone on it. That caller
 * writes its request and reads the answer itself, so one thread wakes for a call, where three did.
 * The loop's thread takes it back as soon as anyone else has work for it, or the caller stays away.
 * It lives as long as the process. See journal/decisions/client-request-path.md.
 */
@SuppressWarnings("deprecation") // Netty's interfaces still require those methods
final class CallerLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
  /** A loan ends between this and twice this after the caller's last request, answered or not. */
  private static final long LOAN_NANOS = Duration.ofMillis(10).toNanos();

  /** A caller is alone after so many tasks in a row. Of two at random, neither gets there often. */
  private static final int STREAK = 16;

  private static final int TASKS_BETWEEN_READS = 1_024;

  private final IoEventLoopGroup group;
  private final Executor threads;
  private final IoHandler io;
  private final PatientTicks ticks;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean started = new AtomicBoolean();

  /** Held by the thread that runs the loop, which is {@link #runner}. */
  private final Lock running = new ReentrantLock();

  private volatile @Nullable Thread runner;
  private volatile @Nullable Thread ownThread;
  private volatile boolean lent;

  /** Only a hint of when lending pays, so an update may be lost. */
  private volatile Streak streak = Streak.NONE;

  private record Streak(@Nullable BlockingCaller caller, int length, long lastNanos) {
    static final Streak NONE = new Streak(null, 0, 0);

    boolean isRecent() {
      return caller != null && System.nanoTime() - lastNanos < LOAN_NANOS;
    }

    Streak plus(BlockingCaller next) {
      int before = next.equals(caller) ? length : 0;
      return new Streak(next, Math.min(before + 1, STREAK), System.nanoTime());
    }
  }

  CallerLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory handlers) {
    super(group);
    this.group = group;
    this.threads = threads;
    io = handlers.newHandler(this);
    ticks = new PatientTicks(this, io);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (inEventLoop()) {
      return;
    }
    startOnce();
    BlockingCaller caller = BlockingCaller.current();
    Streak before = streak;
    Streak now = caller == null ? Streak.NONE : before.plus(caller);
    streak = now;
    if (caller == null || now.length < STREAK || !before.isRecent() || !caller.willRun(this)) {
      takeBack();
    }
  }

  /** For work on patient writes, which may wait for a tick. It ends a loan, as any other does. */
  void executeSoon(Runnable task) {
    boolean isFound = ticks.add(task);
    if (!inEventLoop() && (!isFound || lent || streak.caller != null)) {
      startOnce();
      streak = Streak.NONE;
      takeBack();
    }
  }

  private void startOnce() {
    if (!started.get() && started.compareAndSet(false, true)) {
      threads.execute(this::runUnlessLent);
    }
  }

  /** For the caller that {@link BlockingCaller#willRun} it. May return before the answer. */
  void runUntil(CompletableFuture<?> answer) {
    try {
      lent = true;
      io.wakeup();
      // The answer may also come from a timer, or from another loop.
      answer.whenComplete((value, failure) -> io.wakeup());
      PollingIoHandler.await(answer.handle((value, failure) -> true)); // which keeps no row alive
      runWhile(() -> lent && !answer.isDone());
    } finally {
      if (!answer.isDone()
          || !tasks.isEmpty()
          || ticks.nanosUntilDue() < Long.MAX_VALUE
          || streak.length < STREAK) {
        takeBack();
      }
    }
  }

  void takeBack() {
    if (lent) {
      lent = false;
      LockSupport.unpark(ownThread);
    }
    io.wakeup();
  }

  private void runUnlessLent() {
    ownThread = Thread.currentThread();
    EndlessLoop.repeat(
        () -> {
          safeExecute(() -> runWhile(() -> !lent));
          while (lent) {
            LockSupport.parkNanos(this, LOAN_NANOS);
            if (!streak.isRecent()) {
              takeBack();
            }
          }
        });
  }

  /** Whoever makes {@code wanted} false then wakes the loop. */
  private void runWhile(BooleanSupplier wanted) {
    IoHandlerContext context = new Turns(wanted);
    if (!tryToRun()) {
      return;
    }
    try {
      runner = Thread.currentThread();
      runTasks();
      while (wanted.getAsBoolean()) {
        io.run(context);
        runTasks();
      }
    } finally {
      runner = null;
      running.unlock();
    }
  }

  /** Gives up in time, or the loop's thread could not end a loan that began while it waited. */
  private boolean tryToRun() {
    return Uninterruptibles.tryLockUninterruptibly(running, LOAN_NANOS, TimeUnit.NANOSECONDS);
  }

  private void runTasks() {
    fetchFromScheduledTaskQueue(tasks);
    for (int i = 0; i < TASKS_BETWEEN_READS && !tasks.isEmpty(); i++) {
      safeExecute(tasks.remove());
    }
    ticks.runWhatIsDue(CallerLoop::runSafely);
  }

  private static void runSafely(Runnable task) {
    safeExecute(task);
  }

  private final class Turns implements IoHandlerContext {
    private final BooleanSupplier wanted;

    Turns(BooleanSupplier wanted) {
      this.wanted = wanted;
    }

    @Override
    public boolean canBlock() {
      return tasks.isEmpty()
          && !hasScheduledTasks()
          && ticks.nanosUntilDue() > 0
          && wanted.getAsBoolean();
    }

    @Override
    public long delayNanos(long nowNanos) {
      long deadline = deadlineNanos();
      return deadline < 0 ? Long.MAX_VALUE : Math.max(deadline - ticker().nanoTime(), 0);
    }

    @Override
    public long deadlineNanos() {
      long scheduled = nextScheduledTaskDeadlineNanos();
      long untilTick = ticks.nanosUntilDue();
      if (untilTick == Long.MAX_VALUE) {
        return scheduled;
      }
      long tick = ticker().nanoTime() + untilTick;
      return scheduled < 0 ? tick : Math.min(scheduled, tick);
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(runner);
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    if (!inEventLoop()) {
      return submit(() -> ticks.register(handle));
    }
    try {
      return newSucceededFuture(ticks.register(handle));
    } catch (Exception e) {
      return newFailedFuture(e);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handle) {
    return io.isCompatible(handle);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handler) {
    return handler.isInstance(io);
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public IoEventLoopGroup parent() {
    return group;
  }

  @Override
  public Future<?> terminationFuture() {
    return newPromise();
  }

  @Override
  public Future<?> shutdownGracefully(long quiet, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException("the whole process shares this loop");
  }

  @Override
  public void shutdown() {
    shutdownGracefully();
  }

  @Override
  public boolean isShuttingDown() {
    return false;
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return false;
  }
}
