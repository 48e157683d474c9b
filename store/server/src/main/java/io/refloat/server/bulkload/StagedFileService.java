package io.refloat.server.bulkload;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.bulkload.AppendCellsReply;
import io.refloat.protocol.bulkload.AppendCellsRequest;
import io.refloat.protocol.bulkload.RecordStagedFileRequest;
import io.refloat.protocol.bulkload.RenewLoadReply;
import io.refloat.protocol.bulkload.RenewLoadRequest;
import io.refloat.protocol.bulkload.StagedFilesGrpc;
import io.refloat.protocol.bulkload.StagingGrpc;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Rights;
import io.refloat.server.hosting.ControlWire;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.lifecycle.ServerClock;
import io.refloat.server.lifecycle.TimeChecks;
import io.refloat.server.rpc.DataService;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.server.tenants.AccessChecks;
import io.refloat.shard.Shard;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.LoadTimestamp;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.SenderBehindException;
import io.refloat.shard.model.TimestampUnit;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of bulk loads. A file is begun by the owner of its rows, which alone knows a
 * timestamp above theirs. From then on it does not matter what becomes of the shard.
 */
public final class StagedFileService {
  private static final int MOST_OPEN_FILES = 16;
  private static final int HEAP_PER_CHUNK_BYTE = 3;

  /** For a file's next chunk, and for the coordinator. */
  private static final Duration PATIENCE = Limits.CALL_TIMEOUT.multipliedBy(3);

  private final Supplier<DataService.@Nullable Desk> desk;
  private final AccessChecks access;
  private final ServerClock clock;
  private final TimeChecks time;
  private final SharedStorage storage;
  private final ActiveCoordinator coordinator;
  private final MemoryBudget budget;
  private final RequestScheduler scheduler;
  private final Environment environment;
  private final Semaphore room = new Semaphore(MOST_OPEN_FILES);

  /** By the chunk that each awaits. Whoever removes one must close it or put it back. */
  private final Map<Chunk, StagedFileWriter> waiting = new ConcurrentHashMap<>();

  private record Chunk(long load, long file, int number) {}

  /** It passes by itself, since a file that gets no further chunk is given up. */
  private static final class BusyException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public StagedFileService(
      Supplier<DataService.@Nullable Desk> desk,
      AccessChecks access,
      ServerClock clock,
      TimeChecks time,
      SharedStorage storage,
      ActiveCoordinator coordinator,
      MemoryBudget budget,
      RequestScheduler scheduler,
      Environment environment) {
    this.desk = desk;
    this.access = access;
    this.clock = clock;
    this.time = time;
    this.storage = storage;
    this.coordinator = coordinator;
    this.budget = budget;
    this.scheduler = scheduler;
    this.environment = environment;
  }

  public void addTo(Routes routes, long arrivingBytes) {
    routes.add(
        StagedFilesGrpc.getAppendMethod(),
        arrivingBytes,
        request -> {
          Rights rights = access.ofPeer();
          rights.requireOwningAny();
          String caller =
              AccessControl.caller().map(CertificateHolder::name).orElse(request.getCaller());
          var pace = new LoadPace(scheduler.limits(), caller, environment);
          return CompletableFuture.supplyAsync(
              () -> answer(request, rights, pace),
              work -> environment.startDedicated("stage-file", work));
        });
  }

  private AppendCellsReply answer(AppendCellsRequest request, Rights rights, LoadPace pace) {
    int bytes = request.getCells().size();
    if (!pace.await(bytes, request.getChunk() == 0)) {
      return busy(request, "the caller is at its limit on writes");
    }
    DataService.Desk current = desk.get();
    long table =
        current == null ? RequestScheduler.NO_TABLE : current.tableOf(request.getShardId());
    try (var _ = scheduler.admitChunk(pace.caller(), table, bytes)) {
      return answer(request, rights);
    }
  }

  private static AppendCellsReply busy(AppendCellsRequest request, String why) {
    if (!request.getTakesTurns()) {
      throw unavailable(why);
    }
    return AppendCellsReply.newBuilder().setBusy(true).build();
  }

  private AppendCellsReply answer(AppendCellsRequest request, Rights rights) {
    long heapBytes = (long) HEAP_PER_CHUNK_BYTE * request.getCells().size();
    try (var _ = budget.reserve(MemoryBudget.Use.COMPACTION, heapBytes)) {
      return AppendCellsReply.newBuilder().setFile(append(request, rights)).build();
    } catch (BusyException _) {
      return busy(request, "the server is writing " + MOST_OPEN_FILES + " such files already");
    } catch (StorageException e) {
      throw e.reason() == StorageException.Reason.FULL
          ? full()
          : unavailable(String.valueOf(e.getMessage()));
    } catch (SenderBehindException e) {
      // The call may only have been held up.
      throw unavailable(String.valueOf(e.getMessage()));
    } catch (ExecutionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw unavailable("the server is stopping");
    }
  }

  private long append(AppendCellsRequest request, Rights rights)
      throws InterruptedException, ExecutionException {
    boolean isFirst = request.getChunk() == 0;
    long file = isFirst ? environment.secureRandom().nextLong(Long.MAX_VALUE) : request.getFile();
    var chunk = new Chunk(request.getLoad(), file, request.getChunk());
    StagedFileWriter writer = isFirst ? open(request, file, rights) : waiting.remove(chunk);
    if (writer == null) {
      throw unavailable("the server has given that file up");
    }
    boolean goesOn = false;
    try {
      if (storage.space().isFull()) {
        throw full();
      }
      writer.append(request.getCells().toByteArray());
      if (request.getLast()) {
        report(request.getLoad(), writer.commit());
      }
      goesOn = !request.getLast();
    } finally {
      if (goesOn) {
        await(new Chunk(chunk.load(), file, chunk.number() + 1), writer);
      } else {
        close(writer);
      }
    }
    return file;
  }

  private StagedFileWriter open(AppendCellsRequest request, long file, Rights rights)
      throws InterruptedException, ExecutionException {
    var renewal = RenewLoadRequest.newBuilder().setLoad(request.getLoad()).build();
    RenewLoadReply load = coordinator.call(StagingGrpc.getRenewMethod(), renewal, PATIENCE).get();
    rights.require(Level.OWN, load.getSchema().getName());
    DataService.Desk current = desk.get();
    HostedShard hosted =
        current == null ? null : current.shards().find(new HostedShardId(request.getShardId()));
    Shard shard = hosted == null ? null : hosted.serving();
    if (hosted == null || shard == null || hosted.table() != load.getSchema().getId()) {
      throw unavailable("the shard is not open here");
    }
    boolean limitsAge = hosted.schema().limitsAge();
    TimeChecks.Check check = time.ofLoadedFile();
    if ((!check.before().get() && limitsAge) || !check.mayBegin().getAsBoolean()) {
      throw unavailable("the server is not sure of the time");
    }
    long now = clock.now().micros();
    RowTimestamps timestamps =
        settle(request.getLoad(), hosted, shard.timestampForLoad(request.getLoad()));
    if (!room.tryAcquire()) {
      throw new BusyException();
    }
    try {
      var path = new StoragePath(StorageLayout.sortedFile(load.getFolderEpoch(), file));
      var times = new StagedCells.Times(timestamps::of, now, request.getWallMicros());
      // The load is judged by its own schema, of which this server may not have heard yet.
      Schema schema = ControlWire.decodeSchema(load.getSchema(), clock.expiry());
      if (request.getInMillis() != (schema.unit() == TimestampUnit.MILLIS)) {
        throw Status.INVALID_ARGUMENT
            .withDescription("a load into a table of any milliseconds needs a newer client")
            .asRuntimeException();
      }
      return new StagedFileWriter(storage, path, schema, hosted.range(), times, timestamps);
    } catch (RuntimeException e) {
      room.release();
      throw e;
    }
  }

  /** The coordinator keeps the first timestamp that is proposed for each row of a load. */
  private RowTimestamps settle(long load, HostedShard hosted, LoadTimestamp own)
      throws InterruptedException, ExecutionException {
    RowTimestamps.confirm(hosted);
    var request = RenewLoadRequest.newBuilder().setLoad(load);
    request
        .getProposedBuilder()
        .setRows(ControlWire.encode(own.rows()))
        .setMicros(own.micros())
        .setFloorMicros(own.floorMicros());
    RenewLoadReply reply =
        coordinator.call(StagingGrpc.getRenewMethod(), request.build(), PATIENCE).get();
    List<LoadTimestamp> settled =
        reply.getStampsList().stream()
            .map(
                it ->
                    new LoadTimestamp(
                        ControlWire.decode(it.getRows()), it.getMicros(), it.getFloorMicros()))
            .toList();
    return new RowTimestamps(hosted, settled);
  }

  private void report(long load, FileRef file) throws InterruptedException, ExecutionException {
    var report =
        RecordStagedFileRequest.newBuilder()
            .setLoad(load)
            .setFile(ControlWire.encodeLocatedFile(file));
    coordinator.call(StagingGrpc.getRecordFileMethod(), report.build(), PATIENCE).get();
  }

  private void await(Chunk next, StagedFileWriter writer) {
    waiting.put(next, writer);
    environment.after(
        PATIENCE,
        () -> {
          StagedFileWriter abandoned = waiting.remove(next);
          if (abandoned != null) {
            environment.start("discard-file", () -> close(abandoned));
          }
        });
  }

  private void close(StagedFileWriter writer) {
    room.release();
    writer.close();
  }

  private StatusRuntimeException full() {
    return Status.OUT_OF_RANGE
        .withDescription("storage is full: " + storage.space().detail())
        .asRuntimeException();
  }

  private static StatusRuntimeException unavailable(String why) {
    return Status.UNAVAILABLE.withDescription(why).asRuntimeException();
  }
}
