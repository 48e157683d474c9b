package io.refloat.gateway.data;

import com.google.bigtable.v2.Idempotency;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.gateway.calls.CallStatuses;
import io.refloat.gateway.calls.GatewayCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers one MutateRows. Each entry succeeds or fails alone, and those of one row take effect in
 * their order. It goes in rounds, which send one change for each row.
 */
final class BulkWrite {
  /** Its futures in the client library, and if it fails, an exception. */
  static final long HEAP_PER_ENTRY = 1 << 10;

  private static final int ENTRIES_PER_RESPONSE = 1_000;

  /** No later round begins in this last part of the caller's time. */
  private static final int PART_KEPT_FOR_THE_ANSWER = 8;

  private static final Status OUT_OF_TIME =
      Status.UNAVAILABLE.withDescription(
          "the deadline is near, so the gateway has not begun this one");

  private final Status[] outcomes;
  private final List<RowEntries> rows = new ArrayList<>();
  private final GatewayCall call;
  private final Duration keptForTheAnswer;

  BulkWrite(
      List<MutateRowsRequest.Entry> entries,
      Function<Idempotency, Optional<IdempotencyToken>> tokens,
      GatewayCall call) {
    this.call = call;
    this.keptForTheAnswer =
        call.timeLeft().orElse(Duration.ZERO).dividedBy(PART_KEPT_FOR_THE_ANSWER);
    this.outcomes = new Status[entries.size()];
    Map<ByteString, List<RowEntries.Entry>> byRow = LinkedHashMap.newLinkedHashMap(entries.size());
    for (int index = 0; index < entries.size(); index++) {
      MutateRowsRequest.Entry entry = entries.get(index);
      try {
        var own =
            RowMutations.atLeastOne(
                entry.getRowKey(),
                entry.getMutationsList(),
                tokens.apply(entry.getIdempotency()),
                call);
        byRow
            .computeIfAbsent(own.row(), _ -> new ArrayList<>(1))
            .add(
                new RowEntries.Entry(
                    index, own, entry.getMutationsCount(), entry.getSerializedSize()));
      } catch (RuntimeException e) {
        outcomes[index] = CallStatuses.of(e);
      }
    }
    byRow
        .values()
        .forEach(
            row -> rows.add(new RowEntries(row, (outcome, index) -> outcomes[index] = outcome)));
  }

  /**
   * Returns once every entry has an outcome. A caller whose deadline passed would send all entries
   * again, so the last are turned down before that.
   */
  void apply(Table table) {
    do {
      round(table);
      rows.removeIf(RowEntries::isDone);
    } while (!rows.isEmpty() && hasTime());
    rows.forEach(row -> row.giveUp(OUT_OF_TIME));
  }

  private boolean hasTime() {
    return call.timeLeft().filter(left -> left.compareTo(keptForTheAnswer) < 0).isEmpty();
  }

  private void round(Table table) {
    var sending = new ArrayList<RowEntries>();
    var changes = new ArrayList<RowChange>();
    for (RowEntries row : rows) {
      try {
        changes.add(row.next().toChange());
        sending.add(row);
      } catch (RuntimeException e) {
        row.ended(CallStatuses.of(e));
      }
    }
    List<CompletableFuture<WriteResult>> sent = table.writeAllAsync(changes);
    for (int i = 0; i < sent.size(); i++) {
      sending.get(i).ended(outcomeOf(sent.get(i)::join));
    }
  }

  private static Status outcomeOf(Runnable step) {
    try {
      step.run();
      return Status.OK;
    } catch (RuntimeException e) {
      return CallStatuses.of(e);
    }
  }

  void sendOutcomes(Consumer<MutateRowsResponse> out) {
    long index = 0;
    for (List<Status> part : Lists.partition(Arrays.asList(outcomes), ENTRIES_PER_RESPONSE)) {
      var response = MutateRowsResponse.newBuilder();
      for (Status outcome : part) {
        response.addEntries(
            MutateRowsResponse.Entry.newBuilder().setIndex(index++).setStatus(onTheWire(outcome)));
      }
      out.accept(response.build());
    }
  }

  private static com.google.rpc.Status onTheWire(Status outcome) {
    return outcome.isOk()
        ? com.google.rpc.Status.getDefaultInstance()
        : com.google.rpc.Status.newBuilder()
            .setCode(outcome.getCode().value())
            .setMessage(Objects.requireNonNullElse(outcome.getDescription(), ""))
            .build();
  }
}
