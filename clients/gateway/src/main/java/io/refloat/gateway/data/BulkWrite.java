package io.refloat.gateway.data;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.environment.Environment;
import io.refloat.gateway.calls.CallStatuses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one MutateRows. Each entry succeeds or fails alone, and those of one row take effect in
 * their order. Rows that must be read first are worked off a few at a time, beside the others.
 */
final class BulkWrite {
  /** Its futures in the client library, and if it fails, an exception. */
  static final long HEAP_PER_ENTRY = 1 << 10;

  private static final int TRANSACTIONS_AT_ONCE = 8;
  private static final int ENTRIES_PER_RESPONSE = 1_000;
  private static final Set<Status.Code> AT_FAULT =
      Set.of(Status.Code.INVALID_ARGUMENT, Status.Code.UNIMPLEMENTED);

  private final List<MutateRowsRequest.Entry> entries;
  private final Status[] outcomes;
  private final @Nullable RowMutations[] mutations;
  private final Set<ByteString> rowsToRead = new HashSet<>();

  BulkWrite(List<MutateRowsRequest.Entry> entries) {
    this.entries = entries;
    this.outcomes = new Status[entries.size()];
    this.mutations = new RowMutations[entries.size()];
    Arrays.fill(outcomes, Status.OK);
    for (int i = 0; i < entries.size(); i++) {
      int index = i;
      attempt(index, () -> prepare(index));
    }
  }

  private void prepare(int index) {
    MutateRowsRequest.Entry entry = entries.get(index);
    RowMutations own = RowMutations.atLeastOne(entry.getRowKey(), entry.getMutationsList());
    mutations[index] = own;
    if (!own.columnsRead().isEmpty()) {
      rowsToRead.add(entry.getRowKey());
    }
  }

  /** Returns once every entry has ended. {@code alone} applies one, and blocks. */
  void apply(Table table, Consumer<RowMutations> alone, Environment environment) {
    var blind = new ArrayList<Integer>();
    var changes = new ArrayList<RowChange>();
    Map<ByteString, List<Integer>> byRowToRead = new LinkedHashMap<>();
    for (int i = 0; i < entries.size(); i++) {
      RowMutations own = mutations[i];
      ByteString row = entries.get(i).getRowKey();
      if (own != null && rowsToRead.contains(row)) {
        byRowToRead.computeIfAbsent(row, _ -> new ArrayList<>()).add(i);
      } else if (own != null && attempt(i, () -> changes.add(own.toChange(List.of())))) {
        blind.add(i);
      }
    }
    List<CompletableFuture<WriteResult>> sent = table.writeAllAsync(changes);
    applyAlone(new ConcurrentLinkedQueue<>(byRowToRead.values()), alone, environment);
    for (int i = 0; i < sent.size(); i++) {
      attempt(blind.get(i), sent.get(i)::join);
    }
  }

  private void applyAlone(
      Queue<List<Integer>> rows, Consumer<RowMutations> alone, Environment environment) {
    Runnable work =
        () -> {
          for (List<Integer> row = rows.poll(); row != null; row = rows.poll()) {
            applyInOrder(row, alone);
          }
        };
    IntStream.range(0, Math.min(rows.size(), TRANSACTIONS_AT_ONCE))
        .mapToObj(_ -> CompletableFuture.runAsync(work, task -> environment.start("bulk", task)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /**
   * An entry that failed may yet land, or be sent again, and must not find later ones before it.
   */
  private void applyInOrder(List<Integer> row, Consumer<RowMutations> alone) {
    Status stop = null;
    for (int index : row) {
      if (stop != null) {
        outcomes[index] = stop;
      } else if (!attempt(index, () -> alone.accept(Objects.requireNonNull(mutations[index])))
          && !AT_FAULT.contains(outcomes[index].getCode())) {
        stop =
            outcomes[index].withDescription("not sent, because an earlier entry of its row failed");
      }
    }
  }

  private boolean attempt(int index, Runnable step) {
    try {
      step.run();
      return true;
    } catch (RuntimeException e) {
      outcomes[index] = CallStatuses.of(e);
      return false;
    }
  }

  void sendOutcomes(Consumer<MutateRowsResponse> out) {
    long index = 0;
    for (List<Status> part : Lists.partition(Arrays.asList(outcomes), ENTRIES_PER_RESPONSE)) {
      var response = MutateRowsResponse.newBuilder();
      for (Status outcome : part) {
        response.addEntries(
            MutateRowsResponse.Entry.newBuilder()
                .setIndex(index++)
                .setStatus(
                    com.google.rpc.Status.newBuilder()
                        .setCode(outcome.getCode().value())
                        .setMessage(Objects.requireNonNullElse(outcome.getDescription(), ""))));
      }
      out.accept(response.build());
    }
  }
}
