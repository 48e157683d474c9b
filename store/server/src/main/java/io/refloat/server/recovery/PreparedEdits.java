package io.refloat.server.recovery;

import io.refloat.environment.Environment;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.server.recovery.FencedWal.Splitter;
import io.refloat.shard.file.LogEntryCodec;
import io.refloat.storage.FencedLog.Span;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The edits that an heir has asked splitters for before it was given the shards. A sealed stretch
 * never changes, so an early answer is as good as a late one to the same question. For any thread.
 */
public final class PreparedEdits {
  private static final SortedMap<Long, Long> NO_EPOCHS = Collections.emptySortedMap();

  private record Question(
      Splitter splitter, long owner, Span stretch, SortedMap<Long, Long> flushedThrough) {}

  private record Answer(CompletableFuture<FetchEditsReply> reply, long heldBytes) {}

  private final Network network;
  private final RecoveryContext.Memory memory;
  private final Environment environment;
  private final Duration keptFor;
  private final Map<Long, SortedMap<Long, Long>> epochsByOwner = new ConcurrentHashMap<>();
  private final Map<Question, Answer> answers = new ConcurrentHashMap<>();

  public PreparedEdits(
      Network network, RecoveryContext.Memory memory, Environment environment, Duration keptFor) {
    this.network = network;
    this.memory = memory;
    this.environment = environment;
    this.keptFor = keptFor;
  }

  /** Notes which epochs this server will inherit if {@code owner} is dead. */
  public void expect(long owner, SortedMap<Long, Long> flushedThrough) {
    epochsByOwner.put(owner, flushedThrough);
    environment.after(keptFor, () -> epochsByOwner.remove(owner, flushedThrough));
  }

  /**
   * Never blocks. Without the epochs, or memory for their edits, it asks for none. That still has
   * the splitter read the stretch, and opens the connection.
   */
  void ask(Splitter splitter, long owner, Span stretch) {
    SortedMap<Long, Long> epochs = epochsByOwner.getOrDefault(owner, NO_EPOCHS);
    var question = new Question(splitter, owner, stretch, epochs);
    long bytes = LogEntryCodec.GREATEST_RATIO * stretch.bytes();
    if (epochs.isEmpty() || !memory.holdAll(bytes)) {
      var _ =
          WalSpanSource.send(network, splitter, new EditQuery(owner, stretch, NO_EPOCHS, 0, true));
      return;
    }
    var query = new EditQuery(owner, stretch, epochs, bytes, true);
    var answer = new Answer(WalSpanSource.send(network, splitter, query), bytes);
    if (answers.putIfAbsent(question, answer) == null) {
      environment.after(keptFor, () -> remove(question).ifPresent(it -> it.reply.cancel(false)));
    } else {
      answer.reply.cancel(false);
      memory.release(bytes);
    }
  }

  /** The call that has asked for just these edits. The caller then accounts for their memory. */
  Optional<CompletableFuture<FetchEditsReply>> take(Splitter splitter, EditQuery wanted) {
    return remove(new Question(splitter, wanted.dead(), wanted.stretch(), wanted.flushedThrough()))
        .filter(answer -> wanted.mayStopEarly() && answer.heldBytes <= wanted.allowanceBytes())
        .map(Answer::reply)
        .filter(reply -> !reply.isCompletedExceptionally());
  }

  private Optional<Answer> remove(Question question) {
    Optional<Answer> answer = Optional.ofNullable(answers.remove(question));
    answer.ifPresent(it -> memory.release(it.heldBytes));
    return answer;
  }
}
