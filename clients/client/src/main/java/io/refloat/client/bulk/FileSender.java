package io.refloat.client.bulk;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.environment.Backoff;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.environment.RetryPatience;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.PackedCell;
import io.refloat.protocol.bulkload.AppendCellsReply;
import io.refloat.protocol.bulkload.AppendCellsRequest;
import io.refloat.protocol.bulkload.StagedFilesGrpc;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the owners of a table's shards write sorted cells as files, several at once. A file that
 * fails is begun again, wherever its rows are by then. Failures are thrown as they came.
 */
public final class FileSender {
  private static final int MOST_AT_ONCE = 8;
  private static final int CHUNK_BYTES = 256 << 10;

  /** Of cells as they are sent. A file ends only between rows. */
  private static final long FILE_BYTES = 256 << 20;

  /** A server may wait for the coordinator, for memory and for storage within one call. */
  private static final Duration CALL_TIMEOUT = Limits.CALL_TIMEOUT.multipliedBy(4);

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private static final Set<Status.Code> MAY_PASS =
      EnumSet.of(
          Status.Code.UNAVAILABLE,
          Status.Code.DEADLINE_EXCEEDED,
          Status.Code.RESOURCE_EXHAUSTED,
          Status.Code.CANCELLED,
          Status.Code.UNKNOWN,
          Status.Code.INTERNAL);
  private static final byte[] UNBOUNDED = {};

  private final Network network;
  private final Environment environment;
  private final Duration timeout;
  private final long load;
  private final String caller;
  private final boolean inMillis;
  private final Supplier<List<Owner>> lookUp;
  private final AtomicLong sentBytes = new AtomicLong();
  private volatile long totalBytes;
  private volatile NavigableMap<byte[], Owner> owners = new TreeMap<>(Arrays::compareUnsigned);
  private volatile boolean stopped;

  /** A shard, and its server unless it has none just now. */
  public record Owner(long shard, ByteString start, ByteString end, @Nullable Address server) {}

  /** A range of rows is given up when it has failed for {@code timeout}. */
  public FileSender(
      Network network,
      Environment environment,
      Duration timeout,
      long load,
      String caller,
      boolean inMillis,
      Supplier<List<Owner>> lookUp) {
    this.inMillis = inMillis;
    this.network = network;
    this.environment = environment;
    this.timeout = timeout;
    this.load = load;
    this.caller = caller;
    this.lookUp = lookUp;
  }

  /** Of all that it has been given. Thread-safe. */
  public int percentSent() {
    return (int) Math.min(100 * sentBytes.get() / Math.max(totalBytes, 1), 100);
  }

  /** Returns the numbers of the files. After a failure this sender is of no more use. */
  public List<Long> send(ExternalSorter sorter, IntConsumer progress) {
    List<SpillFile> spills = sorter.finish();
    totalBytes = sentBytes.get() + ExternalSorter.bytesOf(spills);
    refreshOwners();
    NavigableSet<byte[]> starts = startsOfFiles(spills);
    var left = new ConcurrentLinkedQueue<>(starts);
    var written = new ConcurrentLinkedQueue<Long>();
    Runnable work =
        () -> {
          for (byte[] start = left.poll(); start != null; start = left.poll()) {
            byte[] end = Objects.requireNonNullElse(starts.higher(start), UNBOUNDED);
            new RangeSender(spills, start, end, written::add, progress).run();
          }
        };
    var threads =
        new CompletableFuture<?>
            [Math.min(Math.min(MOST_AT_ONCE, starts.size()), sorter.readersThatFit())];
    Arrays.setAll(threads, i -> Threads.start(environment, "bulk-send", work));
    Threads.join(CompletableFuture.allOf(threads));
    return List.copyOf(written);
  }

  private NavigableSet<byte[]> startsOfFiles(List<SpillFile> spills) {
    var sizes = new TreeMap<byte[], Long>(Arrays::compareUnsigned);
    spills.forEach(
        it -> it.forEachBlock((row, bytes) -> sizes.merge(row, (long) bytes, Long::sum)));
    var starts = new TreeSet<>(owners.navigableKeySet());
    starts.forEach(start -> sizes.putIfAbsent(start, 0L));
    long bytes = 0;
    for (Map.Entry<byte[], Long> next : sizes.entrySet()) {
      if (bytes >= FILE_BYTES || starts.contains(next.getKey())) {
        starts.add(next.getKey());
        bytes = 0;
      }
      bytes += next.getValue();
    }
    return starts;
  }

  private void refreshOwners() {
    var byStart = new TreeMap<byte[], Owner>(Arrays::compareUnsigned);
    lookUp.get().forEach(it -> byStart.put(it.start().toByteArray(), it));
    owners = byStart;
  }

  private static boolean isBefore(PackedCell cell, byte[] end) {
    return end.length == 0 || cell.compareRow(end) < 0;
  }

  private static AppendCellsReply unlessBusy(AppendCellsReply reply) {
    if (reply.getBusy()) {
      throw new NoTurnException();
    }
    return reply;
  }

  /** The server is at work on other files. That is no failure, however long it lasts. */
  private static final class NoTurnException extends StatusRuntimeException {
    private static final long serialVersionUID = 1;

    NoTurnException() {
      super(Status.UNAVAILABLE);
    }
  }

  /** One file, or several if the range has been split meanwhile. */
  private final class RangeSender {
    private final List<SpillFile> spills;
    private final byte[] end;
    private final Consumer<Long> written;
    private final IntConsumer progress;
    private byte[] reached;
    private long bytesOfOpenFile;
    private int failures;

    RangeSender(
        List<SpillFile> spills,
        byte[] start,
        byte[] end,
        Consumer<Long> written,
        IntConsumer progress) {
      this.spills = spills;
      this.reached = start;
      this.end = end;
      this.written = written;
      this.progress = progress;
    }

    void run() {
      try {
        sendPatiently();
      } catch (InterruptedException | ExecutionException | RuntimeException e) {
        stopped = true;
        throw e instanceof RuntimeException failure
            ? failure
            : Status.fromThrowable(e).asRuntimeException();
      }
    }

    private void sendPatiently() throws InterruptedException, ExecutionException {
      Deadline giveUp = Deadline.after(environment, timeout);
      while (true) {
        try {
          sendRest();
          return;
        } catch (ExecutionException e) {
          Status status = Status.fromThrowable(e);
          boolean isWaitingItsTurn = e.getCause() instanceof NoTurnException;
          giveUp =
              failures++ == 0 || isWaitingItsTurn ? Deadline.after(environment, timeout) : giveUp;
          if (!MAY_PASS.contains(status.getCode())) {
            throw e;
          }
          if (giveUp.hasPassed()) {
            throw Status.DEADLINE_EXCEEDED
                .withDescription("no server could write a file: " + status.getDescription())
                .asRuntimeException();
          }
          sentBytes.addAndGet(-bytesOfOpenFile);
          environment.sleep(BACKOFF.after(failures, environment.random()));
          refreshOwners();
        }
      }
    }

    private void sendRest() throws InterruptedException, ExecutionException {
      var cells = new MergedSpills(spills, reached);
      PackedCell next = cells.next();
      while (next != null && isBefore(next, end) && !stopped) {
        reached = next.copyRow();
        next = sendFile(requireNonNull(owners.floorEntry(reached)).getValue(), next, cells);
        failures = 0;
      }
    }

    /**
     * Fills each chunk while the server writes the one before. Returns the cell that comes next.
     */
    private @Nullable PackedCell sendFile(Owner owner, PackedCell first, MergedSpills cells)
        throws InterruptedException, ExecutionException {
      byte[] shardEnd = owner.end().toByteArray();
      byte[] limit =
          end.length == 0 || (shardEnd.length > 0 && Arrays.compareUnsigned(shardEnd, end) < 0)
              ? shardEnd
              : end;
      var request =
          AppendCellsRequest.newBuilder()
              .setLoad(load)
              .setCaller(caller)
              .setShardId(owner.shard())
              .setTakesTurns(true);
      var reply = CompletableFuture.completedFuture(AppendCellsReply.getDefaultInstance());
      PackedCell next = first;
      bytesOfOpenFile = 0;
      for (int number = 0; !request.getLast() && !stopped; number++) {
        ByteBuffer chunk = ByteBuffer.allocate(number == 0 ? 0 : CHUNK_BYTES);
        while (next != null
            && isBefore(next, limit)
            && (chunk.position() == 0 || chunk.position() + next.bytes() <= CHUNK_BYTES)) {
          chunk = next.appendTo(chunk);
          next = cells.next();
        }
        request
            .setChunk(number)
            .setFile(reply.get().getFile())
            .setWallMicros(environment.wallMicros())
            .setInMillis(inMillis)
            .setCells(UnsafeByteOperations.unsafeWrap(chunk.flip()))
            .setLast(next == null || !isBefore(next, limit));
        reply = call(owner, request.build()).thenApply(FileSender::unlessBusy);
      }
      written.accept(reply.get().getFile());
      return next;
    }

    private CompletableFuture<AppendCellsReply> call(Owner owner, AppendCellsRequest request) {
      bytesOfOpenFile += request.getCells().size();
      sentBytes.addAndGet(request.getCells().size());
      progress.accept(percentSent());
      Address server = owner.server();
      return server == null
          ? CompletableFuture.failedFuture(
              Status.UNAVAILABLE.withDescription("a shard is offline").asRuntimeException())
          : Network.transfer(
              network,
              server,
              StagedFilesGrpc.getAppendMethod(),
              request,
              new RetryPatience(CALL_TIMEOUT, Limits.LONGEST_TRANSFER));
    }
  }
}
