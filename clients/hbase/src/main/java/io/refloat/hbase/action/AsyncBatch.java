package io.refloat.hbase.action;

import io.refloat.environment.Callbacks;
import io.refloat.hbase.call.TableCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.client.Row;

/** A batch with a future for each action. */
public final class AsyncBatch implements BatchRun.Outcomes {
  private final TableCalls calls;
  private final List<CompletableFuture<Object>> answers;

  private AsyncBatch(TableCalls calls, List<CompletableFuture<Object>> answers) {
    this.calls = calls;
    this.answers = answers;
  }

  public static List<CompletableFuture<Object>> start(
      TableCalls calls, List<? extends Row> actions) {
    var answers = Stream.generate(CompletableFuture<Object>::new).limit(actions.size()).toList();
    var unused = start(calls, List.copyOf(actions), answers);
    return answers;
  }

  /** Completes each answer, and then the result, which never fails. The lists must not change. */
  public static CompletableFuture<Boolean> start(
      TableCalls calls, List<? extends Row> actions, List<CompletableFuture<Object>> answers) {
    var ended = new CompletableFuture<Boolean>();
    Callbacks.whenDone(
        calls.start(BatchRun.of(actions, new AsyncBatch(calls, answers))),
        (value, failure) -> {
          if (failure != null) {
            answers.forEach(answer -> answer.completeExceptionally(failure));
          }
          ended.complete(true);
        });
    return ended;
  }

  @Override
  public void succeeded(int index, Object answer) {
    answers.get(index).complete(answer);
  }

  @Override
  public void failed(int index, Throwable failure) {
    answers.get(index).completeExceptionally(calls.asynchronous(failure));
  }
}
