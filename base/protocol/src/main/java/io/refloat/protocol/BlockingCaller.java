package io.refloat.protocol;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.PlatformDependent;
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

  /** For a request that the caller will wait for at once. Sending must not wait for any answer. */
  public static <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> send) {
    return mayRunLoops() ? OF_THREAD.get().sendAndRun(send) : send.get();
  }

  /** This thread's, while it is sending within {@link #send}. */
  static @Nullable BlockingCaller current() {
    BlockingCaller caller = mayRunLoops() ? OF_THREAD.get() : null;
    return caller != null && caller.sending ? caller : null;
  }

  /** Promises to run {@code offered} once the request is sent, unless it will run another. */
  boolean willRun(CallerLoop offered) {
    loop = loop == null ? offered : loop;
    return offered.equals(loop);
  }

  private <T> CompletableFuture<T> sendAndRun(Supplier<CompletableFuture<T>> send) {
    CompletableFuture<T> answer = null;
    sending = true;
    try {
      answer = send.get();
      return answer;
    } finally {
      CallerLoop promised = loop;
      loop = null;
      sending = false;
      if (promised != null && answer != null) {
        promised.runUntil(answer);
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
