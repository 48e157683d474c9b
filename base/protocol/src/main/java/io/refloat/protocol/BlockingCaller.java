package io.refloat.protocol;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.PlatformDependent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A thread that sends a request and waits for it, and may meanwhile run a {@link CallerLoop}. */
public final class BlockingCaller {
  private static final ThreadLocal<BlockingCaller> OF_THREAD =
      ThreadLocal.withInitial(BlockingCaller::new);

  private boolean sending;
  private @Nullable CallerLoop loop;

  private BlockingCaller() {}

  /** For requests that the caller will wait for at once. Sending must not wait for any answer. */
  public static <T> List<CompletableFuture<T>> sendAll(Supplier<List<CompletableFuture<T>>> send) {
    return mayRunLoops() ? OF_THREAD.get().sendAndRun(send) : send.get();
  }

  /** The same for one. */
  public static <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> send) {
    return sendAll(() -> List.of(send.get())).get(0);
  }

  /** This thread's, while it is sending within {@link #sendAll}. */
  static @Nullable BlockingCaller current() {
    BlockingCaller caller = mayRunLoops() ? OF_THREAD.get() : null;
    return caller != null && caller.sending ? caller : null;
  }

  /** Promises to run {@code offered} once the request is sent, unless it will run another. */
  boolean willRun(CallerLoop offered) {
    loop = loop == null ? offered : loop;
    return offered.equals(loop);
  }

  private <T> List<CompletableFuture<T>> sendAndRun(Supplier<List<CompletableFuture<T>>> send) {
    List<CompletableFuture<T>> answers = List.of();
    sending = true;
    try {
      answers = send.get();
      return answers;
    } finally {
      CallerLoop promised = loop;
      loop = null;
      sending = false;
      if (promised != null && answers.size() == 1) {
        promised.runUntil(answers.get(0));
      } else if (promised != null) {
        promised.takeBack();
      }
    }
  }

  /** A virtual thread would keep its carrier while it waited for the socket. */
  private static boolean mayRunLoops() {
    Thread thread = Thread.currentThread();
    return !(thread instanceof FastThreadLocalThread) && !PlatformDependent.isVirtualThread(thread);
  }
}
