package io.refloat.server.hosting;

import io.grpc.Status;
import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.environment.RetryPatience;
import io.refloat.environment.Signal;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.OpenSources;
import io.refloat.protocol.control.ClosedEpoch;
import io.refloat.protocol.control.ClosingCheckpoint;
import io.refloat.protocol.control.CountReferencesReply;
import io.refloat.protocol.control.CountReferencesRequest;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.ListShardFilesReply;
import io.refloat.protocol.control.ListShardFilesRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.MovedFile;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.server.hosting.Recorded.Repeat;
import io.refloat.server.hosting.Recorded.Subject;
import io.refloat.server.lifecycle.Lifetime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator of new and replaced files, for as long as that takes. A call carries the
 * oldest unanswered change of each epoch, so changes are recorded in order and many shards share
 * one record. While no coordinator answers, this queue grows by some hundred bytes for each file,
 * until the disks are full.
 *
 * <p>What a coordinator recorded in its last moments is repeated to its successor. If several disks
 * of the procedure log have gone back in time, only this server still knows of it.
 */
public final class FileReports {
  private static final Logger log = LoggerFactory.getLogger(FileReports.class);

  private static final int CHANGES_PER_CALL = 512;
  private static final int FULL_CALL_BYTES = 1 << 20;
  private static final Backoff BETWEEN_TRIES =
      new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));

  private final long incarnation;
  private final ActiveCoordinator coordinator;
  private final RetryPatience patience;
  private final Lifetime lifetime;
  private final Signal work;

  private final Map<Long, Queue<Report>> byEpoch = new LinkedHashMap<>(); // guarded by this
  private final Queue<Recorded> recent = new ConcurrentLinkedQueue<>();
  private volatile boolean hadClosesKeptBack;

  public FileReports(
      long incarnation, ActiveCoordinator coordinator, RetryPatience patience, Lifetime lifetime) {

    this.patience = patience;
    this.incarnation = incarnation;
    this.coordinator = coordinator;
    this.lifetime = lifetime;
    this.work = new Signal(lifetime.environment());
    lifetime.start("file-reports", this::reportUntilOver);
  }

  /** Never blocks. {@code answer} hears true once it is recorded, or false if its epoch is over. */
  synchronized void report(FileChange change, Consumer<Boolean> answer) {
    byEpoch
        .computeIfAbsent(change.getEpoch(), _ -> new ArrayDeque<>())
        .add(new Report(change, answer));
    work.raise();
  }

  /** Blocks until a manifest is recorded; false if the incarnation has been declared dead. */
  public boolean record(RecordManifestRequest manifest) throws InterruptedException {
    return sendUntilAnswered(
            timeout ->
                coordinator.callAfresh(
                    MembershipGrpc.getRecordManifestMethod(),
                    () -> manifest.toBuilder().setGeneration(coordinator.generation()).build(),
                    timeout),
            Subject.ANY)
        .getRecorded();
  }

  /** The same. The flushes that its runs follow must have been recorded. */
  public boolean record(ClosingCheckpoint closing) throws InterruptedException {
    return !sendUntilAnswered(
            timeout -> record(RecordFilesRequest.newBuilder().setClosing(closing), timeout),
            Subject.of(
                closing.getPartsList(),
                ClosingCheckpoint.Part::getShardId,
                ClosingCheckpoint.Part::getEpoch))
        .getRecordedList()
        .contains(false);
  }

  /** Blocks, and tries only once: an open that fails is sent again. */
  ListShardFilesReply listRecorded(ListShardFilesRequest request) {
    return coordinator
        .call(MembershipGrpc.getListShardFilesMethod(), request, patience.longest())
        .join();
  }

  /** Blocks, and tries only once. */
  CountReferencesReply count(CountReferencesRequest request) {
    return coordinator
        .call(MembershipGrpc.getCountReferencesMethod(), request, patience.usual())
        .join();
  }

  /** Never blocks, and tries only once: whatever has moved is reported in each round. */
  void reportMoves(List<MovedFile> moved) {
    var request = RecordFilesRequest.newBuilder().setIncarnation(incarnation).addAllMoved(moved);
    coordinator.call(MembershipGrpc.getRecordFilesMethod(), request.build(), patience.usual());
  }

  /** Keeps opens that a generation has ordered, for its successor. Never blocks. */
  void opened(List<ShardCommand> opens, long generation) {
    var subject = new Subject(opens.stream().map(ShardCommand::getShardId).toList(), List.of());
    keep(new Repeat.Call<>(timeout -> record(requestOf(opens), timeout)), subject, generation);
  }

  private static RecordFilesRequest.Builder requestOf(List<ShardCommand> opens) {
    var request = RecordFilesRequest.newBuilder();
    for (ShardCommand it : opens) {
      request
          .addOpenedBuilder()
          .setShardId(it.getShardId())
          .setEpoch(it.getEpoch())
          .setTableId(it.getOpen().getTableId())
          .setRange(it.getOpen().getRange())
          .setSources(OpenSources.fingerprint(it.getOpen()));
    }
    return request;
  }

  /**
   * The same for a close, once all of its epoch's edits are recorded, or dropped with its table.
   */
  void closed(ShardCommand close, long generation) {
    var closed = ClosedEpoch.newBuilder().setShardId(close.getShardId()).setEpoch(close.getEpoch());
    var subject = new Subject(List.of(close.getShardId()), List.of());
    keep(new Repeat.Close(closed.build(), close.getClose().getWithTable()), subject, generation);
  }

  /** Whether that generation has yet to hear again what an earlier one recorded of the epoch. */
  boolean owes(long generation, long epoch) {
    return recent.stream()
        .anyMatch(
            it -> it.generation().get() < generation && it.subject().epochs().contains(epoch));
  }

  /** Whether that generation has yet to hear of a close that an earlier one ordered. */
  boolean owesClose(long generation, long epoch) {
    return recent.stream()
        .anyMatch(
            it ->
                it.generation().get() < generation
                    && it.repeat() instanceof Repeat.Close(var close, _)
                    && close.getEpoch() == epoch);
  }

  private CompletableFuture<RecordFilesReply> record(
      RecordFilesRequest.Builder request, Duration timeout) {
    RecordFilesRequest built = request.setIncarnation(incarnation).build();
    return coordinator.callAfresh(
        MembershipGrpc.getRecordFilesMethod(),
        () -> built.toBuilder().setGeneration(coordinator.generation()).build(),
        timeout);
  }

  private void keep(Repeat repeat, Subject subject, long generation) {
    recent.add(
        new Recorded(repeat, subject, lifetime.environment().nanos(), new AtomicLong(generation)));
  }

  /** Says which generation the heartbeat is for, and whether that has more to hear. */
  public HeartbeatRequest withRepeats(HeartbeatRequest heartbeat) {
    long generation = coordinator.generation();
    return heartbeat.toBuilder()
        .setGeneration(generation)
        .setOwesReports(owesAny(generation))
        .setHadClosesKeptBack(hadClosesKeptBack)
        .build();
  }

  /**
   * The coordinator has outlived what it recorded before then, so storage knows of that too. It may
   * have kept back what was repeated to it, which only the reply to a later heartbeat shows.
   */
  public void settledBefore(long nanos, HeartbeatRequest sent, HeartbeatReply reply) {
    long generation = coordinator.generation();
    if (sent.getGeneration() == generation && !sent.getOwesReports()) {
      Set<Long> keptBack = Set.copyOf(reply.getKeptBackEpochsList());
      hadClosesKeptBack = !keptBack.isEmpty();
      recent.removeIf(
          it ->
              it.generation().get() == generation
                  && it.nanos() - nanos < 0
                  && !it.concernsAnyOf(keptBack));
    }
    if (owesAny(generation)) {
      work.raise();
    }
  }

  private boolean owesAny(long generation) {
    return recent.stream().anyMatch(it -> it.generation().get() < generation);
  }

  private void reportUntilOver() throws InterruptedException {
    while (!lifetime.isOver()) {
      repeatToSuccessor();
      List<Report> batch = takeOldestOfEachEpoch();
      if (batch.isEmpty()) {
        work.await();
        continue;
      }
      RecordFilesReply reply = send(batch);
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer().accept(reply.getRecorded(i));
      }
    }
  }

  private synchronized List<Report> takeOldestOfEachEpoch() {
    var batch = new ArrayList<Report>();
    long bytes = 0;
    for (Queue<Report> reports : byEpoch.values()) {
      if (batch.size() < CHANGES_PER_CALL && bytes < FULL_CALL_BYTES) {
        batch.add(reports.remove());
        bytes += batch.getLast().change().getSerializedSize();
      }
    }
    byEpoch.values().removeIf(Queue::isEmpty);
    return batch;
  }

  /** A successor that has lost a close would record a compaction that came too late for it. */
  private RecordFilesReply send(List<Report> batch) throws InterruptedException {
    List<FileChange> changes = batch.stream().map(Report::change).toList();
    return sendUntilAnswered(
        callWith(changes),
        Subject.of(changes, FileChange::getShardId, FileChange::getEpoch),
        reply ->
            callWith(
                IntStream.range(0, changes.size())
                    .filter(reply::getRecorded)
                    .mapToObj(changes::get)
                    .toList()));
  }

  private Function<Duration, CompletableFuture<RecordFilesReply>> callWith(
      List<FileChange> changes) {
    return timeout -> record(RecordFilesRequest.newBuilder().addAllChanges(changes), timeout);
  }

  private <R> R sendUntilAnswered(Function<Duration, CompletableFuture<R>> call, Subject subject)
      throws InterruptedException {
    return sendUntilAnswered(call, subject, _ -> call);
  }

  private <R> R sendUntilAnswered(
      Function<Duration, CompletableFuture<R>> call,
      Subject subject,
      Function<R, Function<Duration, CompletableFuture<R>>> toRepeat)
      throws InterruptedException {
    while (true) {
      long generation = repeatToSuccessor();
      try {
        R reply = callUntilAnswered(call, () -> false);
        // A successor's answer counts only once it has heard what came before.
        if (generation == coordinator.generation()) {
          keep(new Repeat.Call<>(toRepeat.apply(reply)), subject, generation);
          return reply;
        }
      } catch (ExecutionException e) {
        if (generation == coordinator.generation()) {
          // It would block every later report, and so in the end every write. The log has it all.
          throw new IllegalStateException("the coordinator will never record a report", e);
        }
      }
    }
  }

  /** Returns the generation that has now heard every earlier report. */
  private long repeatToSuccessor() throws InterruptedException {
    long generation;
    do {
      generation = coordinator.generation();
      repeatTo(generation);
    } while (generation != coordinator.generation());
    return generation;
  }

  /**
   * Stops at a further takeover, since an open would wait for closes that only this one heard. Each
   * call takes a record's time, and every new report waits for them all. So those of different
   * shards go side by side, as they do from different servers.
   */
  private void repeatTo(long generation) throws InterruptedException {
    BooleanSupplier isSucceeded = () -> generation != coordinator.generation();
    var owed = new ArrayDeque<>(recent);
    owed.removeIf(it -> it.generation().get() >= generation);
    var calls = new CallsByShard(lifetime);
    while (!owed.isEmpty() && !isSucceeded.getAsBoolean()) {
      var sent = new ArrayList<Recorded>();
      var closes = RecordFilesRequest.newBuilder();
      while (sent.size() < CHANGES_PER_CALL
          && !owed.isEmpty()
          && owed.element().repeat() instanceof Repeat.Close(var close, boolean dropped)) {
        if (dropped) {
          closes.addDropped(close);
        } else {
          closes.addClosed(close);
        }
        sent.add(owed.remove());
      }
      Repeat.Call<?> call =
          sent.isEmpty() && owed.element().repeat() instanceof Repeat.Call<?> other
              ? other
              : new Repeat.Call<>(timeout -> record(closes, timeout));
      if (sent.isEmpty()) {
        sent.add(owed.remove());
      }
      calls.add(
          sent.stream().flatMap(it -> it.subject().shards().stream()).toList(),
          () -> {
            if (!isSucceeded.getAsBoolean() && repeat(call, isSucceeded)) {
              sent.forEach(it -> it.generation().set(generation));
            }
          });
    }
    calls.awaitAll();
  }

  /** False if it is no longer owed to that generation. */
  private boolean repeat(Repeat.Call<?> call, BooleanSupplier isSucceeded)
      throws InterruptedException {
    try {
      callUntilAnswered(call.make(), isSucceeded);
    } catch (ExecutionException e) {
      if (isSucceeded.getAsBoolean()) {
        return false;
      }
      log.warn("The new coordinator refuses a report that was recorded: {}", e.getMessage());
    }
    return true;
  }

  /** Throws only if the coordinator finds the request invalid, or no answer is wanted any more. */
  private <R> R callUntilAnswered(
      Function<Duration, CompletableFuture<R>> call, BooleanSupplier isUnwanted)
      throws InterruptedException, ExecutionException {
    Environment environment = lifetime.environment();
    for (int failures = 1; ; failures++) {
      try {
        return patience.call(environment, call).get();
      } catch (ExecutionException e) {
        if (Status.fromThrowable(e).getCode() == Status.Code.INVALID_ARGUMENT
            || isUnwanted.getAsBoolean()) {
          throw e;
        }
        if (failures == 1) {
          log.warn("Could not report files, and will keep trying: {}", e.getMessage());
        }
        environment.sleep(BETWEEN_TRIES.after(failures, environment.random()));
      }
    }
  }

  private record Report(FileChange change, Consumer<Boolean> answer) {}
}
