package io.refloat.hbase.action;

import com.google.protobuf.ByteString;
import io.refloat.client.RefloatException;
import io.refloat.hbase.call.Call;
import io.refloat.hbase.call.Work;
import io.refloat.hbase.mapping.KeyValues;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch, in which each action succeeds or fails alone. Rows go side by side, and each row's
 * writes in their order. A large batch goes in parts, so that the client's memory has room for it.
 */
public final class BatchRun {
  private static final int ACTIONS_OF_A_PART = 8_192;
  private static final long BYTES_OF_A_PART = 8 << 20;

  /** Is told once of each action, unless the call ends first. */
  public interface Outcomes {
    void succeeded(int index, Object answer);

    void failed(int index, Throwable failure);
  }

  private final Call call;
  private final List<? extends Row> actions;
  private final Outcomes outcomes;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  /** Rows whose later actions are not sent, since they could overtake one that may yet happen. */
  private final Map<ByteString, Throwable> stopped = new HashMap<>();

  private int begun;
  private int rowsRunning;

  private BatchRun(Call call, List<? extends Row> actions, Outcomes outcomes) {
    this.call = call;
    this.actions = actions;
    this.outcomes = outcomes;
  }

  /** The list must not change. */
  public static Work<Boolean> of(List<? extends Row> actions, Outcomes outcomes) {
    return call -> {
      var run = new BatchRun(call, actions, outcomes);
      run.beginPart();
      return run.ended;
    };
  }

  private void beginPart() {
    Map<ByteString, RowSteps> rows = new LinkedHashMap<>();
    int until = (int) Math.min(actions.size(), (long) begun + ACTIONS_OF_A_PART);
    for (long bytes = 0; begun < until && bytes < BYTES_OF_A_PART; begun++) {
      Row action = actions.get(begun);
      rows.computeIfAbsent(KeyValues.wrap(action.getRow()), it -> new RowSteps())
          .add(begun, action);
      bytes += bytesOf(action);
    }
    rowsRunning = rows.size();
    if (rows.isEmpty()) {
      ended.complete(true);
    } else {
      call.sendTogether(() -> rows.forEach(this::beginStep));
    }
  }

  private void beginStep(ByteString row, RowSteps steps) {
    RowSteps.Step step = steps.next();
    if (step == null) {
      if (--rowsRunning == 0) {
        beginPart();
      }
      return;
    }
    Throwable obstacle = stopped.isEmpty() ? null : stopped.get(row);
    CompletableFuture<?> answer =
        obstacle == null
            ? call.start(it -> step.work().start(it))
            : CompletableFuture.failedFuture(obstacle);
    call.whenDone(
        answer,
        (value, failure) -> {
          endStep(row, steps, step, value, failure);
          beginStep(row, steps);
        });
  }

  private void endStep(
      ByteString row,
      RowSteps steps,
      RowSteps.Step step,
      Object answer,
      @Nullable Throwable failure) {
    if (failure == null) {
      step.members().forEach(it -> outcomes.succeeded(it.index(), answer));
    } else if (isOwnFault(failure) && step.members().size() > 1) {
      steps.takeApart(step);
    } else {
      step.members().forEach(it -> outcomes.failed(it.index(), failure));
      if (!isOwnFault(failure)) {
        stopped.put(row, failure);
      }
    }
  }

  /** Whether it had no effect, and says nothing of the row's other actions. */
  private static boolean isOwnFault(Throwable failure) {
    return !(failure instanceof RefloatException ours)
        || (ours.code() == RefloatException.Code.INVALID
            && ours.effect() == RefloatException.Effect.NONE);
  }

  private static long bytesOf(Row action) {
    if (action instanceof CheckAndMutate request) {
      return bytesOf(request.getAction());
    }
    if (action instanceof RowMutations several) {
      return several.getMutations().stream().mapToLong(Mutation::heapSize).sum();
    }
    return action instanceof Mutation mutation ? mutation.heapSize() : action.getRow().length;
  }
}
