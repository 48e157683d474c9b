package io.refloat.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListingQueueTest {
  private final ListingQueue queue = new ListingQueue();
  private final List<CompletableFuture<String>> begun = new ArrayList<>();

  @Test
  void aFewAreMadeAtATimeAndAFailureHoldsUpNoOther() {
    var replies = Stream.generate(() -> queue.add(this::begin)).limit(100).toList();
    assertThat(begun).hasSize(ListingQueue.AT_ONCE);

    begun.getFirst().completeExceptionally(new IllegalStateException());
    for (int i = 1; i < replies.size(); i++) {
      begun.get(i).complete("listed");
    }

    assertThat(replies.getFirst()).isCompletedExceptionally();
    assertThat(replies.getLast()).isCompletedWithValue("listed");
  }

  private CompletableFuture<String> begin() {
    begun.add(new CompletableFuture<>());
    return begun.getLast();
  }
}
