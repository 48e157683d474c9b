package io.refloat.fileservice.catalog.batches;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.VersionCounter;
import io.refloat.fileservice.client.RequestBatcher;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.OutcomeList;
import io.refloat.protocol.files.OutcomeReply;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.FileBatch;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Logs the commits, deletions and moves of files, many to a command and one command at a time. So
 * however many wait, a fence or any other command of a log finds at most one of them ahead of it in
 * Raft. One that comes alone is logged at once. Thread-safe, and never blocks.
 */
public final class FileBatches {
  /** Their callers are answered together, and may all call again at once. */
  private static final int PARTS_IN_A_BATCH = 64;

  /** Of one call's commands. So many cost the leader about as much as a call does. */
  private static final int COMMANDS_IN_A_PART = 8;

  /**
   * Callers wait here, and not on the leader's network threads, where fences would wait with them.
   * This allows 20,000 calls a second, which take it about a core.
   */
  private static final Duration TIME_OF_A_PART = Duration.ofNanos(50_000);

  /** Callers that give up leave their commands behind, and send them again. */
  private static final int MOST_PARTS_WAITING = 50_000;

  private final CatalogLeadership leadership;
  private final Environment environment;
  private final RequestBatcher<List<Command>, List<Outcome>> batches;
  private final Semaphore room = new Semaphore(MOST_PARTS_WAITING);
  private volatile long nextBatchNanos;

  public FileBatches(CatalogLeadership leadership, Environment environment) {
    this.leadership = leadership;
    this.environment = environment;
    this.nextBatchNanos = environment.nanos();
    this.batches =
        new RequestBatcher<>(
            environment, RequestBatcher.Gathering.ONE_CALL_AT_A_TIME, PARTS_IN_A_BATCH, this::log);
  }

  /** Ends, and fails, as {@link CatalogLeadership#submit} does. */
  public CompletableFuture<Outcome> submit(Command.Builder command) {
    return submitAll(List.of(command.build())).thenApply(List::getFirst);
  }

  /** The same for many, in order. If it fails, any of them may have taken effect. */
  public CompletableFuture<List<Outcome>> submitAll(List<Command> commands) {
    // Here, and with the longest term, or one that is malformed would fail its whole batch.
    commands.forEach(it -> CatalogChange.of(it.toBuilder().setTerm(Long.MAX_VALUE).build()));
    List<List<Command>> parts = Lists.partition(commands, COMMANDS_IN_A_PART);
    if (!room.tryAcquire(parts.size())) {
      return CompletableFuture.failedFuture(
          Status.UNAVAILABLE.withDescription("too many files are waiting").asRuntimeException());
    }
    List<CompletableFuture<List<Outcome>>> replies = parts.stream().map(batches::begin).toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> room.release(parts.size()))
        .thenApply(_ -> replies.stream().flatMap(it -> it.resultNow().stream()).toList());
  }

  private List<List<Outcome>> log(List<List<Command>> parts) {
    awaitTurn(parts.size());
    List<Command> commands = parts.stream().flatMap(List::stream).toList();
    var batch = Command.newBuilder().setFileBatch(FileBatch.newBuilder().addAllCommands(commands));
    Iterator<Outcome> outcomes =
        (fits(batch)
                ? ((OutcomeList) leadership.submit(batch).join()).getOutcomesList()
                : logEach(commands))
            .iterator();
    return parts.stream().map(part -> part.stream().map(_ -> outcomes.next()).toList()).toList();
  }

  /** Half of the limit leaves room for what the leader adds. */
  private boolean fits(Command.Builder batch) {
    return VersionCounter.versionIn(leadership.state()).allows(Feature.BATCHES_OF_FILES)
        && batch.getFileBatch().getSerializedSize() <= CatalogChange.MAX_COMMAND_BYTES / 2;
  }

  /** Fails only once all have ended, since repair must know that none can still take effect. */
  private List<Outcome> logEach(List<Command> commands) {
    List<CompletableFuture<MessageLite>> replies =
        commands.stream().map(it -> leadership.submit(it.toBuilder())).toList();
    CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)).join();
    return replies.stream().map(it -> ((OutcomeReply) it.resultNow()).getOutcome()).toList();
  }

  private void awaitTurn(int parts) {
    try {
      long early = nextBatchNanos - environment.nanos();
      if (early > 0) {
        environment.sleep(Duration.ofNanos(early));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    nextBatchNanos = environment.nanos() + parts * TIME_OF_A_PART.toNanos();
  }
}
