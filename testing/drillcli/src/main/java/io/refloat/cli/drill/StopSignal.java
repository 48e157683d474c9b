package io.refloat.cli.drill;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Watches for SIGINT and SIGTERM while a drill runs on this thread. Those take the cluster away
 * under the drill, so that nothing which it sees afterwards means anything.
 */
final class StopSignal implements AutoCloseable {
  private static final Duration LONGEST_UNWINDING = Duration.ofSeconds(10);

  private final CountDownLatch unwound = new CountDownLatch(1);
  private final Thread onSignal;
  private boolean came;

  /** On a signal, {@code announce} is run, and the drill gets some time to undo its faults. */
  StopSignal(Runnable announce) {
    Thread drill = Thread.currentThread();
    onSignal =
        new Thread(
            () -> {
              announce.run();
              drill.interrupt();
              var _ = Uninterruptibles.awaitUninterruptibly(unwound, LONGEST_UNWINDING);
            },
            "stop-drill");
    Runtime.getRuntime().addShutdownHook(onSignal);
  }

  /** Known once this is closed. If so, the JVM is about to exit with the signal's code. */
  boolean came() {
    return came;
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    } catch (IllegalStateException exiting) {
      came = true;
    }
    unwound.countDown();
  }
}
