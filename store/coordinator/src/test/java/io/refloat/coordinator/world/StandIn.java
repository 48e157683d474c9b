package io.refloat.coordinator.world;

import io.grpc.Status;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One incarnation of a storage server. It answers at once, and writes whenever it is called. */
public final class StandIn {

  public final long incarnation;

  /** Commands that fail here. */
  public Predicate<ShardCommand> failing = _ -> false;

  /** Whether it says that it has no room, and so opens nothing. */
  public boolean isFull;

  /** Until when, on the world's clock, its opens are held up. */
  public Duration opensHeldUntil = Duration.ZERO;

  /** How long each open takes. They are done one after another. */
  public Duration eachOpenTakes = Duration.ZERO;

  /** How fast it says that it is getting on meanwhile. */
  public long bytesPerSecond;

  /** Every dead log that it has been told of. */
  public final List<DeadLog> deadLogs = new ArrayList<>();

  final String log;
  private final World world;
  private final Function<RecordFilesRequest, CompletableFuture<RecordFilesReply>> record;
  private final Map<Long, HostedShard> byEpoch = new TreeMap<>();
  private final Set<Long> closedEpochs = new HashSet<>();
  private final Map<Long, Long> schemaVersions = new HashMap<>();
  private final Map<Long, Long> opensEndAt = new HashMap<>();
  private long generation;
  private long opensSettledBelow;

  StandIn(
      World world,
      long incarnation,
      Function<RecordFilesRequest, CompletableFuture<RecordFilesReply>> record) {
    this.world = world;
    this.incarnation = incarnation;
    this.record = record;
    this.log = StorageLayout.serverLog(incarnation);
  }

  /** Throws unless the call is meant for it, and comes from no deposed coordinator. */
  public void admit(Addressee to) {
    if (to.getIncarnation() != incarnation || to.getGeneration() < generation) {
      throw Status.FAILED_PRECONDITION.asRuntimeException();
    }
    generation = to.getGeneration();
  }

  public CommandReply command(CommandRequest request) {
    admit(request.getTo());
    request
        .getSchemasList()
        .forEach(schema -> schemaVersions.merge(schema.getId(), schema.getVersion(), Math::max));
    opensSettledBelow = Math.max(opensSettledBelow, request.getOpensSettledBelow());
    deadLogs.addAll(request.getDeadLogsList());
    var reply =
        CommandReply.newBuilder().setProgress(world.now() / 1_000_000 * bytesPerSecond / 1_000);
    request
        .getCommandsList()
        .forEach(each -> reply.addResultsBuilder().setState(obey(each, request)));
    return reply.setIsFull(isFull).build();
  }

  /** Tries a write on each shard that it serves. */
  public void write() {
    byEpoch.values().forEach(HostedShard::write);
  }

  public long schemaVersion(TableId table) {
    return schemaVersions.getOrDefault(table.value(), 0L);
  }

  public long shardsServed() {
    return byEpoch.values().stream().filter(HostedShard::isServing).count();
  }

  public boolean canLog() {
    return !world.fencedAt.containsKey(log);
  }

  /** Assumes the worst: that it is still running and has not noticed anything. */
  boolean mayAnswerFor(long table, RowKeyRange range) {
    return canLog()
        && byEpoch.values().stream()
            .anyMatch(
                it -> it.isServing() && it.table == table && it.range.clippedTo(range).isPresent());
  }

  void report(RecordFilesRequest request, Runnable recorded) {
    record
        .apply(request.toBuilder().setIncarnation(incarnation).build())
        .thenAccept(
            reply -> {
              if (reply.getRecorded(0)) {
                recorded.run();
              }
            });
  }

  private CommandResult.State obey(ShardCommand command, CommandRequest request) {
    long epoch = command.getEpoch();
    boolean refusedOpen =
        command.hasOpen()
            && (isFull
                || closedEpochs.contains(epoch)
                || (epoch < opensSettledBelow && !byEpoch.containsKey(epoch)));
    boolean unknown =
        command.hasInquiry() && (closedEpochs.contains(epoch) || !byEpoch.containsKey(epoch));
    if (refusedOpen || unknown || failing.test(command) || !canLog()) {
      return CommandResult.State.FAILED;
    }
    if (world.stalling.test(command) && !command.hasOpen()) {
      return CommandResult.State.WORKING;
    }
    boolean done =
        switch (command.getKindCase()) {
          case OPEN, OPEN_UNLISTED, INQUIRY -> open(command, request.getDeadLogsList());
          case FLUSH, COMPACT -> flush(command);
          case CLOSE -> close(command);
          case PACKED_OPEN, KIND_NOT_SET -> throw new IllegalArgumentException("no command");
        };
    return done ? CommandResult.State.DONE : CommandResult.State.WORKING;
  }

  private boolean open(ShardCommand command, List<DeadLog> logs) {
    HostedShard shard =
        byEpoch.computeIfAbsent(
            command.getEpoch(), _ -> new HostedShard(world, this, command, logs));
    long heldUntil = Math.max(opensHeldUntil.toNanos(), endOfOpen(command.getEpoch()));
    boolean serves = world.now() >= heldUntil && !world.stalling.test(command) && shard.serve();
    IntStream.range(0, 4).forEach(_ -> shard.write());
    return serves;
  }

  private long endOfOpen(long epoch) {
    if (!eachOpenTakes.isZero() && !opensEndAt.containsKey(epoch)) {
      long begins = opensEndAt.values().stream().reduce(world.now(), Math::max);
      opensEndAt.put(epoch, begins + eachOpenTakes.toNanos());
    }
    return opensEndAt.getOrDefault(epoch, 0L);
  }

  private boolean flush(ShardCommand command) {
    HostedShard shard = byEpoch.get(command.getEpoch());
    if (shard == null) {
      return false;
    }
    boolean done =
        shard.flush(
            command.hasCompact()
                ? command.getCompact().getRequest()
                : command.getFlush().getRequest());
    shard.write();
    return done;
  }

  private boolean close(ShardCommand command) {
    closedEpochs.add(command.getEpoch());
    HostedShard shard = byEpoch.get(command.getEpoch());
    if (shard != null && !shard.close(command.getClose())) {
      return false;
    }
    byEpoch.remove(command.getEpoch());
    opensEndAt.remove(command.getEpoch());
    return true;
  }
}
