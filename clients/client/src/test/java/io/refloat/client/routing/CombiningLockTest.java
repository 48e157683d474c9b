package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CombiningLockTest {
  private final CombiningLock turns = new CombiningLock(() -> {});
  private final List<Integer> ran = new ArrayList<>();

  @Test
  void anEventDoesNotWaitForATurnThatIsUnderWayAndIsRunWhenThatEnds() throws InterruptedException {
    var begun = new CompletableFuture<Void>();
    var mayEnd = new CompletableFuture<Void>();
    Thread holder = start(() -> turns.take(() -> holdUntil(begun, mayEnd)));
    begun.join();

    turns.takeOrLeave(1, () -> ran.add(1));
    turns.takeOrLeave(1, () -> ran.add(2));
    assertThat(ran).isEmpty();

    mayEnd.complete(null);
    holder.join();
    assertThat(ran).containsExactly(1, 2);
  }

  @Test
  void noEventOfManyThreadsIsLostOrRunBesideAnother() throws InterruptedException {
    Runnable work =
        () -> IntStream.range(0, 20_000).forEach(i -> turns.takeOrLeave(1 << 20, () -> ran.add(i)));

    for (Thread thread : IntStream.range(0, 8).mapToObj(_ -> start(work)).toList()) {
      thread.join();
    }

    assertThat(ran).hasSize(160_000);
  }

  @Test
  void onlyTheFirstOfSeveralAnswersWaitsForATurnAndRunsTheOthersInIt() throws InterruptedException {
    var begun = new CompletableFuture<Void>();
    var mayEnd = new CompletableFuture<Void>();
    start(() -> turns.take(() -> holdUntil(begun, mayEnd)));
    begun.join();
    var runners = new ArrayList<Thread>();
    Runnable answer = () -> runners.add(Thread.currentThread());

    Thread first = start(() -> turns.takeTogether(1, answer));
    while (first.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    turns.takeTogether(1, answer);
    mayEnd.complete(null);
    first.join();

    assertThat(runners).containsExactly(first, first);
  }

  @Test
  void noAnswerOfManyThreadsIsLostOrRunBesideAnother() throws InterruptedException {
    Runnable work =
        () -> IntStream.range(0, 20_000).forEach(i -> turns.takeTogether(1, () -> ran.add(i)));

    for (Thread thread : IntStream.range(0, 8).mapToObj(_ -> start(work)).toList()) {
      thread.join();
    }

    assertThat(ran).hasSize(160_000);
  }

  @Test
  void whatThrowsIsReportedAndKeepsNothingElseOfItsTurnFromRunning() throws InterruptedException {
    var reported = new ArrayList<Throwable>();
    Runnable failing =
        () -> {
          throw new OutOfMemoryError();
        };
    Runnable event =
        () -> {
          turns.afterwards(failing);
          turns.afterwards(() -> ran.add(1));
          failing.run();
        };

    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, failure) -> reported.add(failure))
        .start(() -> turns.takeOrLeave(1, event))
        .join();

    assertThat(ran).containsExactly(1);
    assertThat(reported).hasSize(2);
  }

  @Test
  @KnownBug(id = "CN26", failsWith = "[the request]")
  void aRequestWhoseCompletionMeetsAFullHeapEndsOnceThereIsRoom() {
    var request = new CompletableFuture<Boolean>();
    var isFull = new AtomicBoolean(true);
    Runnable completion =
        () -> {
          if (isFull.getAndSet(false)) {
            throw new OutOfMemoryError("imitated");
          }
          request.complete(true);
        };

    turns.take(() -> turns.afterwards(completion));
    turns.take(() -> {});

    assertThat(request).as("the request").isDone();
  }

  @Test
  @KnownBug(id = "CN27", failsWith = "[the request]")
  void soDoesOneThatIsLeftForAThreadWithNoStackToSpare() throws InterruptedException {
    var request = new CompletableFuture<Boolean>();
    var begun = new CompletableFuture<Void>();
    var mayEnd = new CompletableFuture<Void>();
    Thread deep = start(() -> turns.takeOrLeave(1, () -> holdUntil(begun, mayEnd)));
    begun.join();

    turns.takeOrLeave(
        1,
        () -> {
          if (Thread.currentThread().equals(deep)) {
            throw new StackOverflowError("imitated");
          }
          request.complete(true);
        });
    mayEnd.complete(null);
    deep.join();
    turns.take(() -> {});

    assertThat(request).as("the request").isDone();
  }

  @Test
  void aThreadThatOverflowsItsStackDoesNotKeepTheLock() throws InterruptedException {
    for (int i = 0; i < 50; i++) {
      Thread.ofPlatform()
          .stackSize(256 << 10)
          .uncaughtExceptionHandler((_, _) -> {})
          .start(this::recurse)
          .join();

      turns.takeOrLeave(1, () -> ran.add(0));
      assertThat(ran).hasSize(i + 1);
    }
  }

  @SuppressWarnings("InfiniteRecursion")
  private void recurse() {
    turns.takeOrLeave(1, () -> {});
    recurse();
  }

  private static void holdUntil(CompletableFuture<Void> begun, CompletableFuture<Void> mayEnd) {
    begun.complete(null);
    mayEnd.join();
  }

  private static Thread start(Runnable work) {
    return Thread.ofPlatform().start(work);
  }
}
