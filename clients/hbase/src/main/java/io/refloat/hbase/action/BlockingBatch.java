package io.refloat.hbase.action;

import io.refloat.hbase.call.TableCalls;
import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.Row;

/** A batch that leaves each action's answer, or its exception, in an array. */
public final class BlockingBatch implements BatchRun.Outcomes {
  private final TableCalls calls;

  /** Apart from the caller's array, which must not change once the call has ended. */
  private final AtomicReferenceArray<Object> known;

  private BlockingBatch(TableCalls calls, int actions) {
    this.calls = calls;
    known = new AtomicReferenceArray<>(actions);
  }

  /** If it is interrupted, the actions whose outcomes are unknown have null. */
  public static void run(TableCalls calls, List<? extends Row> given, Object[] results)
      throws IOException {
    if (results.length != given.size()) {
      throw new IllegalArgumentException("argument results must be the same size as argument list");
    }
    List<Row> actions = List.copyOf(given);
    var batch = new BlockingBatch(calls, actions.size());
    try {
      calls.await(BatchRun.of(actions, batch));
      Arrays.setAll(results, batch.known::get);
    } catch (IOException e) {
      Arrays.setAll(results, batch.known::get);
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      Arrays.setAll(results, i -> results[i] == null ? e : results[i]);
    }
    var failed = new ArrayList<Row>();
    var failures = new ArrayList<Throwable>();
    for (int i = 0; i < results.length; i++) {
      if (results[i] instanceof Throwable failure) {
        failed.add(actions.get(i));
        failures.add(failure);
      }
    }
    if (!failed.isEmpty()) {
      throw failureOf(failed, failures);
    }
  }

  public static RetriesExhaustedWithDetailsException failureOf(
      List<Row> failed, List<Throwable> failures) {
    return new RetriesExhaustedWithDetailsException(
        failures, failed, Collections.nCopies(failed.size(), "refloat"));
  }

  @Override
  public void succeeded(int index, Object answer) {
    known.setRelease(index, answer);
  }

  @Override
  public void failed(int index, Throwable failure) {
    known.setRelease(index, Failures.toHBase(failure, calls.name()));
  }
}
