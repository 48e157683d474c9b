package io.refloat.server.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Answers each caller by a question that was put after its call began. One round is under way at a
 * time, and all who come meanwhile share the next. They are answered in the order of their calls.
 */
public final class SharedRounds {
  private final Supplier<CompletableFuture<Boolean>> question;
  private final Executor afterTurn;
  private final Runnable beginNext = this::beginNext;

  // Guarded by this.
  private boolean underWay;
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

  /** The question must neither block nor fail. */
  public SharedRounds(Supplier<CompletableFuture<Boolean>> question, Executor afterTurn) {
    this.question = question;
    this.afterTurn = afterTurn;
  }

  /** Never blocks. */
  public CompletableFuture<Boolean> join() {
    var answer = new CompletableFuture<Boolean>();
    synchronized (this) {
      waiting.add(answer);
      if (underWay) {
        return answer;
      }
      underWay = true;
    }
    afterTurn.execute(beginNext);
    return answer;
  }

  private void beginNext() {
    List<CompletableFuture<Boolean>> round;
    synchronized (this) {
      underWay = !waiting.isEmpty();
      if (!underWay) {
        return;
      }
      round = waiting;
      waiting = new ArrayList<>();
    }
    question
        .get()
        .thenAccept(
            yes -> {
              for (CompletableFuture<Boolean> answer : round) {
                answer.complete(yes);
              }
              // So the replies leave first, and the requests of this turn share the next round.
              afterTurn.execute(beginNext);
            });
  }
}
