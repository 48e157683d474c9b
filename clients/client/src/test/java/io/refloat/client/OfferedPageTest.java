package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Needs real threads, since a simulation never switches between two plain statements. */
class OfferedPageTest {
  private static final int RACES = 20_000;

  @Test
  void aTimeoutThatRacesWithItsPageEitherWinsOrLeavesNoTrace() {
    var pages = Stream.generate(CompletableFuture<List<Row>>::new).limit(RACES).toList();
    var offers =
        pages.stream()
            .map(it -> new OfferedPage(it, null, new OfferedPage.Unread(), Runnable::run))
            .toList();
    var timeout = new TimeoutException();
    var arrived = new AtomicInteger();
    var timer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < RACES; i++) {
                meet(arrived, i);
                offers.get(i).future().completeExceptionally(timeout);
              }
            });
    for (int i = 0; i < RACES; i++) {
      meet(arrived, i);
      pages.get(i).complete(List.of());
    }
    timer.join();

    for (OfferedPage offer : offers) {
      boolean timedOut = offer.future().isCompletedExceptionally();
      if (!timedOut) {
        offer.future().join();
      }
      assertThat(offer.mustBeRepeated()).isEqualTo(timedOut);
    }
  }

  private static void meet(AtomicInteger arrived, int race) {
    arrived.incrementAndGet();
    // Bounded, since both threads may be on one processor.
    for (int spins = 0; spins < 2_000 && arrived.get() < 2 * (race + 1); spins++) {
      Thread.onSpinWait();
    }
  }
}
