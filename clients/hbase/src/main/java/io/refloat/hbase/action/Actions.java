package io.refloat.hbase.action;

import io.refloat.hbase.call.Work;
import io.refloat.hbase.mapping.Failures;
import io.refloat.hbase.read.RowRead;
import io.refloat.hbase.write.DeleteMarkers;
import io.refloat.hbase.write.RowWrite;
import java.util.List;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;

/** The work for each kind of action. */
public final class Actions {
  private Actions() {}

  public static Work<Result> get(Get get) {
    return call -> new RowRead(get).start(call);
  }

  public static Work<Result> mutate(Mutation mutation) {
    return together(List.of(mutation));
  }

  /** Mutations of one row, at one instant. */
  static Work<Result> together(List<Mutation> mutations) {
    return call ->
        new RowWrite(mutations.get(0).getRow(), mutations)
            .start(call)
            .thenApply(
                it -> it.cells().isEmpty() ? Result.EMPTY_RESULT : Result.create(it.cells()));
  }

  /** The same for puts and deletes, of which {@code markers} are told once they are applied. */
  static Work<Result> leaving(DeleteMarkers markers, List<Mutation> mutations) {
    return call -> {
      List<Delete> deletes =
          mutations.stream().filter(Delete.class::isInstance).map(Delete.class::cast).toList();
      var write = new RowWrite(mutations.get(0).getRow(), mutations);
      if (deletes.stream().anyMatch(DeleteMarkers::isStampedByServer)) {
        write.tellTime();
      }
      return write
          .start(call)
          .thenApply(
              written -> {
                deletes.forEach(it -> markers.note(it, written.pickedMillis()));
                return Result.EMPTY_RESULT;
              });
    };
  }

  public static Work<Result> mutateRow(RowMutations mutations) {
    return call ->
        new RowWrite(mutations.getRow(), mutations.getMutations())
            .start(call)
            .thenApply(
                it -> {
                  Result result = Result.create(it.cells()); // given a flag too, it drops the cells
                  result.setExists(true);
                  return result;
                });
  }

  public static Work<CheckAndMutateResult> checkAndMutate(CheckAndMutate request) {
    return call ->
        new RowWrite(request)
            .start(call)
            .thenApply(
                it ->
                    new CheckAndMutateResult(
                        it.isApplied(), it.cells().isEmpty() ? null : Result.create(it.cells())));
  }

  static Work<?> any(Row action) {
    if (action instanceof Get get) {
      return get(get);
    }
    if (action instanceof Mutation mutation) {
      return mutate(mutation);
    }
    if (action instanceof RowMutations mutations) {
      return mutateRow(mutations);
    }
    if (action instanceof CheckAndMutate request) {
      return checkAndMutate(request);
    }
    throw Failures.unsupported("an action of " + action.getClass());
  }
}
