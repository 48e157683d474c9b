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
    Callbacks.whenDone(
        calls.start(BatchRun.of(List.copyOf(actions), new AsyncBatch(calls, answers))),
        (value, failure) -> {
          if (failure != null) {
            answers.forEach(answer -> answer.completeExceptionally(failure));
          }
        });
    return answers;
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
