package io.refloat.client;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes, each once the one before it to the same row has ended. Its futures decide what is
 * sent, so no caller may be given them.
 */
final class WriteBatch {
  private final Function<List<Change>, List<CompletableFuture<Outcome>>> send;
  private final List<CompletableFuture<Outcome>> outcomes;

  /** For each change that waits: nothing once it may be sent, or why it never will be. */
  private final List<CompletableFuture<Optional<RefloatException>>> turns = new ArrayList<>();

  WriteBatch(
      List<RowChange> changes, Function<List<Change>, List<CompletableFuture<Outcome>>> send) {
    this.send = send;
    var messages = new ArrayList<Change>(changes.size());
    var invalid = new TreeMap<Integer, RefloatException>();
    for (RowChange change : changes) {
      try {
        messages.add(change.toMessage());
      } catch (RefloatException e) {
        invalid.put(messages.size() + invalid.size(), e);
      }
    }
    Set<ByteString> rows = Sets.newHashSetWithExpectedSize(messages.size());
    List<Change> firstOfRow = messages.stream().filter(it -> rows.add(it.getRow())).toList();
    var sent = send.apply(firstOfRow).iterator();
    var lastOfRow = new HashMap<ByteString, CompletableFuture<Outcome>>();
    outcomes = new ArrayList<>(changes.size());
    for (Change change : messages) {
      CompletableFuture<Outcome> before = lastOfRow.get(change.getRow());
      var outcome = before == null ? sent.next() : sendAfter(before, change);
      outcomes.add(outcome);
      if (firstOfRow.size() < messages.size()) {
        lastOfRow.put(change.getRow(), outcome);
      }
    }
    invalid.forEach((index, e) -> outcomes.add(index, CompletableFuture.failedFuture(e)));
  }

  /** In the order of the changes. */
  List<CompletableFuture<Outcome>> outcomes() {
    return outcomes;
  }

  /** Fails the changes that still wait for an earlier one. */
  void sendNoMore() {
    Optional<RefloatException> stop = Optional.of(aborted());
    turns.forEach(turn -> turn.complete(stop));
    turns.clear();
  }

  private CompletableFuture<Outcome> sendAfter(CompletableFuture<Outcome> before, Change change) {
    CompletableFuture<Optional<RefloatException>> turn =
        before.handle((outcome, failure) -> obstacle(failure));
    turns.add(turn);
    return turn.thenCompose(
        obstacle -> {
          if (obstacle.isEmpty()) {
            return send.apply(List.of(change)).get(0);
          }
          throw new RefloatException(
              obstacle.get(), Effect.NONE, "not sent, because an earlier change to its row failed");
        });
  }

  private static RefloatException aborted() {
    return new RefloatException(Code.ABORTED, Effect.NONE, "aborted");
  }

  private static Optional<RefloatException> obstacle(@Nullable Throwable failure) {
    if (failure == null) {
      return Optional.empty();
    }
    RefloatException earlier = RefloatException.from(failure, true);
    if (earlier.code() != Code.INVALID) {
      return Optional.of(earlier);
    }
    // The next change is not at fault, and the one after it must not take it to be.
    return earlier.effect() == Effect.NONE ? Optional.empty() : Optional.of(aborted());
  }
}
