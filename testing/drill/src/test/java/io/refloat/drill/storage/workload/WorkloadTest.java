package io.refloat.drill.storage.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.refloat.drill.Violations;
import io.refloat.environment.Environment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The workload passes a storage that keeps its contract, and catches each lie that is planted. */
class WorkloadTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Workload.Settings QUICK =
      new Workload.Settings(6, Duration.ofMillis(2), Duration.ofMillis(30), LONG);
  private static final Set<Class<?>> PARTS =
      Set.of(LogWriter.class, LogReader.class, FileWriter.class, FileReader.class);

  private final Environment environment = Environment.system();
  private final MemoryStorage honest = new MemoryStorage(environment);
  private final Violations violations = new Violations();

  @Test
  void aStorageThatIsSlowAndOftenFailsButNeverLiesPasses() throws InterruptedException {
    try (Workload workload = start(this::unreliableClient)) {
      await().atMost(LONG).until(() -> workload.acknowledgedWrites() > 3_000);
      workload.finish();

      assertThat(workload.verifyEverything(new SplittableRandom(2))).isPositive();
      assertThat(violations.list()).isEmpty();
    }
  }

  @Test
  void aNameThatAnUnansweredFenceBringsBackIsNoLieUnlessItHasEntries() throws InterruptedException {
    var unanswered = ConcurrentHashMap.<String>newKeySet();
    var deleted = ConcurrentHashMap.<StoragePath>newKeySet();
    Faults firstFenceFails =
        (call, name) -> {
          if (call == Faults.Call.DELETE && unanswered.contains(name)) {
            deleted.add(new StoragePath(name));
          }
          return call == Faults.Call.FENCE && unanswered.add(name)
              ? new Faults.Fate.Refuse()
              : Faults.Fate.PROMPT;
        };
    Supplier<SharedStorage> clients =
        () -> {
          MemoryStorage client = honest.connect(environment);
          client.inject(firstFenceFails);
          return client;
        };
    try (Workload workload = start(clients)) {
      await().atMost(LONG).until(() -> workload.acknowledgedWrites() > 3_000);
      await().atMost(LONG).until(() -> !deleted.isEmpty());
      workload.finish();
      unanswered.forEach(name -> honest.fenceLog(new StoragePath(name)));

      workload.verifyEverything(new SplittableRandom(2));
      assertThat(violations.list()).isEmpty();

      StoragePath revived = deleted.iterator().next();
      honest.delete(revived);
      try (LogWriter writer = honest.createLog(revived)) {
        writer.append(Contents.entry(revived, 0)).join();
      }
      workload.verifyEverything(new SplittableRandom(2));
      assertThat(violations.list()).singleElement().asString().contains("after it was deleted");
    }
  }

  @Test
  void aFenceThatLosesAcknowledgedEntriesIsCaught() {
    expectCaught(
        "fenceLog",
        truth -> {
          truth.call();
          return new FencedLog(0, 0, List.of());
        },
        "were acknowledged, but it ends at 0");
  }

  @Test
  void aWriterThatIsAcknowledgedAfterItsFenceIsCaught() {
    var sent = new ConcurrentHashMap<Thread, Long>();
    expectCaught(
        "append",
        truth -> {
          long number = sent.merge(Thread.currentThread(), 1L, Long::sum) - 1;
          return ((CompletableFuture<?>) truth.call()).handle((n, _) -> n == null ? number : n);
        },
        " acknowledged");
  }

  @Test
  void wrongBytesInALogAreCaught() {
    expectCaught(
        "next",
        truth ->
            truth.call() instanceof LogReader.Entries found
                ? new LogReader.Entries(found.first(), List.of(new byte[] {1, 2, 3}))
                : new LogReader.End(),
        "wrong bytes");
  }

  /** Hazard 7: trouble in mid-log is taken for the end of the log. */
  @Test
  void aReaderThatStopsEarlyIsCaught() {
    expectCaught("next", _ -> new LogReader.End(), "told that it ends at 0");
  }

  @Test
  void oneWrongBitInAFileIsCaught() {
    expectCaught(
        "read",
        truth -> {
          var bytes = (ByteBuffer) truth.call();
          return bytes.put(0, (byte) (bytes.get(0) ^ 1));
        },
        "wrong bytes between");
  }

  @Test
  void twoCommitsOfOneNameAreCaught() {
    expectCaught(
        "commit",
        truth -> {
          try {
            return truth.call();
          } catch (StorageException taken) {
            return Locator.NONE;
          }
        },
        "both committed");
  }

  @Test
  void aDeletionThatDoesNothingIsCaught() {
    expectCaught("delete", _ -> true, "after it was deleted");
  }

  @Test
  void aCounterThatGoesBackIsCaught() {
    expectCaught("generation", _ -> 0L, "went back");
  }

  @Test
  void whatVanishesOrAppearsAfterTheLoadHasStoppedIsCaught() throws InterruptedException {
    try (Workload workload = start(() -> honest.connect(environment))) {
      await().atMost(LONG).until(() -> workload.acknowledgedWrites() > 500);
      workload.finish();
      StoragePath victim = honest.list("", "", 1).getFirst();

      honest.fenceLog(new StoragePath(victim + "-ghost"));
      workload.verifyEverything(new SplittableRandom(2));
      assertThat(violations.list()).singleElement().asString().contains("deleted or never made");

      honest.delete(victim);
      workload.verifyEverything(new SplittableRandom(2));
      assertThat(violations.list()).anyMatch(line -> line.contains(victim + " is not listed"));
    }
  }

  @Test
  void closingWaitsForTheThreadsThatOtherThreadsStarted() {
    var readers = new AtomicInteger();
    Lie endless =
        _ -> {
          readers.incrementAndGet();
          try {
            Thread.sleep(LONG);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
          readers.decrementAndGet();
          return new LogReader.End();
        };

    try (var _ =
        start(() -> lying(SharedStorage.class, honest.connect(environment), "next", endless))) {
      await().atMost(LONG).until(() -> readers.get() > QUICK.writers() / 2);
    }

    assertThat(readers).hasValue(0);
  }

  private void expectCaught(String method, Lie lie, String complaint) {
    try (var _ =
        start(() -> lying(SharedStorage.class, honest.connect(environment), method, lie))) {
      await()
          .atMost(LONG)
          .untilAsserted(() -> assertThat(violations.list()).anyMatch(v -> v.contains(complaint)));
    }
  }

  private Workload start(Supplier<SharedStorage> connector) {
    var workload = new Workload(Environment.system(), QUICK, connector, new Untimed(), violations);
    workload.start(new SplittableRandom(1));
    return workload;
  }

  private SharedStorage unreliableClient() {
    MemoryStorage client = honest.connect(environment);
    client.inject(Faults.random(environment, Duration.ofMillis(1), 0.05));
    return client;
  }

  /** {@code real}, and the readers and writers that it makes, but with one method replaced. */
  private static <T> T lying(Class<T> type, Object real, String methodName, Lie lie) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          Callable<Object> truth =
              () -> {
                try {
                  return method.invoke(real, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause() instanceof RuntimeException cause ? cause : e;
                }
              };
          Object result = method.getName().equals(methodName) ? lie.tell(truth) : truth.call();
          Class<?> part = method.getReturnType();
          return PARTS.contains(part) ? lying(part, result, methodName, lie) : result;
        });
  }

  private interface Lie {
    Object tell(Callable<Object> truth) throws Exception;
  }

  private record Untimed() implements Stopwatch {
    @Override
    public void append(long startNanos, long endNanos) {}

    @Override
    public void fence(StoragePath log, long startNanos, long endNanos) {}
  }
}
