package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CoalescedCallsTest {
  private static final int MORE_THAN_A_STACK_HOLDS = 100_000;

  private final List<CompletableFuture<Void>> begun = new ArrayList<>();
  private Consumer<CompletableFuture<Void>> onBegin = _ -> {};
  private final CoalescedCalls rounds =
      new CoalescedCalls(
          round -> {
            begun.add(round);
            onBegin.accept(round);
          });

  @Test
  void thoseWhoAskDuringARoundShareTheNextAndNeverThatOne() {
    CompletableFuture<Void> first = rounds.next();
    List<CompletableFuture<Void>> later = List.of(rounds.next(), rounds.next());
    assertThat(begun).hasSize(1);

    begun.getFirst().complete(null);
    assertThat(first).isCompleted();
    assertThat(later).noneMatch(CompletableFuture::isDone);

    begun.getLast().complete(null);
    assertThat(later).allMatch(CompletableFuture::isDone);
    assertThat(begun).hasSize(2);
  }

  @Test
  void roundsThatEndAtOnceWhileOthersKeepAskingDoNotFillTheStack() {
    onBegin =
        round -> {
          if (begun.size() < MORE_THAN_A_STACK_HOLDS) {
            rounds.next();
          }
          round.complete(null);
        };

    rounds.next();

    assertThat(begun.size()).isEqualTo(MORE_THAN_A_STACK_HOLDS);
    assertThat(rounds.next()).isCompleted();
  }

  @Test
  void aRoundThatCannotBeginFailsAndHoldsUpNoOther() {
    onBegin =
        _ -> {
          throw new IllegalStateException("Ratis has stopped");
        };
    assertThat(rounds.next()).isCompletedExceptionally();

    onBegin = round -> round.complete(null);
    assertThat(rounds.next()).isCompleted();
  }
}
