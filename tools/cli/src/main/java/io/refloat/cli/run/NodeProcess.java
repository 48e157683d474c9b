package io.refloat.cli.run;

import com.google.common.base.Suppliers;
import io.refloat.cli.rehearsal.IdleProcessors;
import io.refloat.cli.rehearsal.Rehearsal;
import io.refloat.cli.rehearsal.RehearsalSandbox;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Jvm;
import io.refloat.monitoring.HttpHandler;
import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of a node's process. The cluster survives a node that dies, but not always one that
 * answers heartbeats with a thread missing. So an error that nobody catches ends the process.
 */
final class NodeProcess {
  private static final Logger log = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration LONGEST_SHUTDOWN = Duration.ofSeconds(5);

  private final String name;
  private final Environment environment;
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private Optional<HttpHandler> pages = Optional.empty();

  NodeProcess(String name, Environment environment) {
    this.environment = environment;
    this.name = name;
    Thread.setDefaultUncaughtExceptionHandler(NodeProcess::halt);
  }

  /** With this node's metrics. */
  Environment environment() {
    return environment;
  }

  /** Has {@code part} closed at shutdown, before those that were given earlier. */
  <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  /**
   * Has the HTTP port serve more than its own pages. They are made when they are first asked for.
   */
  void serve(Supplier<HttpHandler> more) {
    Supplier<HttpHandler> once = Suppliers.memoize(more::get);
    pages = Optional.of((request, caller) -> once.get().answer(request, caller));
  }

  Optional<HttpHandler> pages() {
    return pages;
  }

  /** Ends the process if a part that it cannot do without stops with a failure. */
  void haltIfFails(CompletableFuture<?> stopped) {
    stopped.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            halt(Thread.currentThread(), failure);
          }
        });
  }

  /** Begins after {@code delay}, and plays each loss only once there is a core to spare. */
  void rehearse(Rehearsal.Script script, Duration delay) {
    if (!Boolean.getBoolean(Jvm.NO_REHEARSAL_PROPERTY)) {
      environment.after(
          delay, () -> environment.startDedicated("rehearsal", () -> rehearseNow(script)));
    }
  }

  private void rehearseNow(Rehearsal.Script script) {
    long start = environment.nanos();
    try {
      var sandbox = new RehearsalSandbox();
      int played = 0;
      for (int loss = 0; loss < script.losses() + script.rackLosses(); loss++) {
        new IdleProcessors(environment).await();
        played += (loss < script.losses() ? sandbox.play(script) : sandbox.playRackLosses()).join();
      }
      log.info("Rehearsed {} recoveries in {} ms", played, environment.since(start).toMillis());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (CompletionException e) {
      log.warn("The rehearsal ended early, so a first recovery may be slower: {}", e.getMessage());
    }
  }

  /** Never returns: SIGTERM or SIGINT closes the parts and ends the process. */
  void serveUntilSignalled() throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::shutDown, "shutdown"));
    log.info("{} has started, as process {}", name, ProcessHandle.current().pid());
    new CountDownLatch(1).await();
  }

  private void shutDown() {
    log.info("{} is stopping", name);
    environment.after(LONGEST_SHUTDOWN, () -> Runtime.getRuntime().halt(1));
    for (AutoCloseable part : parts) {
      try {
        part.close();
      } catch (Exception e) {
        log.warn("A part of {} did not close cleanly", name, e);
      }
    }
  }

  private static void halt(Thread thread, Throwable failure) {
    try {
      log.error("Halting, because thread '{}' failed", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
