package io.refloat.hbase.call;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.environment.Callbacks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Requests that are made one by one, and handed to the client as batches. */
final class GatheredRequests {
  private final Waiting<RowChange, WriteResult> writes = new Waiting<>();
  private final Map<Cells, Waiting<ByteString, Optional<Row>>> gets = new HashMap<>();

  CompletableFuture<WriteResult> write(RowChange change) {
    return writes.add(change);
  }

  CompletableFuture<Optional<Row>> get(ByteString row, Cells cells) {
    RowChange.checkCell(row, ByteString.EMPTY, ByteString.EMPTY); // one bad key would stop all
    return gets.computeIfAbsent(cells, it -> new Waiting<>()).add(row);
  }

  void sendTo(Table rows) {
    writes.send(rows::writeAllAsync);
    gets.forEach((cells, waiting) -> waiting.send(keys -> rows.getAllAsync(keys, cells)));
  }

  private static final class Waiting<Q, A> {
    private final List<Q> requests = new ArrayList<>();
    private final List<CompletableFuture<A>> answers = new ArrayList<>();

    CompletableFuture<A> add(Q request) {
      var answer = new CompletableFuture<A>();
      requests.add(request);
      answers.add(answer);
      return answer;
    }

    void send(Function<List<Q>, List<CompletableFuture<A>>> sender) {
      try {
        List<CompletableFuture<A>> sent = requests.isEmpty() ? List.of() : sender.apply(requests);
        for (int i = 0; i < sent.size(); i++) {
          forward(sent.get(i), answers.get(i));
        }
      } catch (RuntimeException e) {
        answers.forEach(answer -> answer.completeExceptionally(e));
      }
    }

    private void forward(CompletableFuture<A> sent, CompletableFuture<A> answer) {
      Callbacks.whenDone(
          sent,
          (value, failure) -> {
            if (failure == null) {
              answer.complete(value);
            } else {
              answer.completeExceptionally(failure);
            }
          });
    }
  }
}
