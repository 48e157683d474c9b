package io.refloat.coordinator.state;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.procedure.state.BatchWriter;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.Locator;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Times the replay of the cluster's changes, without the engine's own records. The log has about
 * the mix of {@code drill coordinator-restart}: reports of files, and moves. The arguments are a
 * file and the number of records, and a run writes the file if there is none, or else replays it.
 */
final class ReplayBenchmark {
  private static final int SERVERS = 600;
  private static final int SHARDS = 240_000;
  private static final int MOVES_AT_ONCE = 64;
  private static final int REPORTS_PER_MOVE = 6;

  private final ClusterState state = new ClusterState();
  private final BatchWriter<ClusterChange> log =
      new BatchWriter<>(new ClusterDomain().changeCodec());
  private final SplittableRandom random = new SplittableRandom(1);
  private long records;

  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0]);
    if (Files.exists(file)) {
      replay(file);
    } else {
      new ReplayBenchmark().write(file, Long.parseLong(arguments[1]));
    }
  }

  private static void replay(Path file) throws IOException {
    var ledger = new EngineState<>(new ClusterDomain(), Retention.DEFAULT);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long applying = 0;
    long count = 0;
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (int length = in.readInt(); length > 0; length = in.readInt()) {
        IntSupplier changes = ledger.beginReplay(ByteBuffer.wrap(in.readNBytes(length)));
        long start = threads.getCurrentThreadCpuTime();
        count += changes.getAsInt();
        applying += threads.getCurrentThreadCpuTime() - start;
      }
    }
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.out.printf(
        "%d records: applying %d ms, pauses %d ms, all threads %d ms, %d bytes each%n",
        count,
        applying / 1_000_000,
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(it -> !it.getName().contains("Concurrent"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum(),
        system.getProcessCpuTime() / 1_000_000,
        threads.getCurrentThreadAllocatedBytes() / count);
  }

  private void write(Path file, long count) throws IOException {
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (found(); records < count; churn()) {
        byte[] batch = log.take(0);
        out.writeInt(batch.length);
        out.write(batch);
      }
      out.writeInt(0);
    }
  }

  private void found() {
    for (int i = 1; i <= SERVERS; i++) {
      record(new ClusterChange.ServerJoined("s" + i, "r", new Address("s" + i, 1), i));
      record(new ClusterChange.ServerReady(new IncarnationId(i)));
    }
    List<RowKey> keys =
        IntStream.range(1, SHARDS)
            .mapToObj(i -> HexFormat.of().toHexDigits(i).getBytes(StandardCharsets.UTF_8))
            .map(RowKey::new)
            .toList();
    record(new ClusterChange.TableAdded("t", List.of(), keys, Granularity.MICROS));
    for (int i = 1; i <= SHARDS; i++) {
      List<ShardId> shard = List.of(new ShardId(i));
      record(
          new ClusterChange.ShardsAssigned(anyServer(), shard),
          new ClusterChange.ShardsAdvanced(Advance.OPENED, shard));
    }
  }

  private void churn() {
    List<ShardId> moved =
        random.ints(1, SHARDS + 1).distinct().limit(MOVES_AT_ONCE).mapToObj(ShardId::new).toList();
    moved.forEach(it -> record(new ClusterChange.ShardWanted(it, new TargetState.Flush(1))));
    moved.forEach(it -> record(advance(it, Advance.FLUSHED)));
    for (ShardId id : moved) {
      var closed = new ClusterChange.ShardWanted(id, new TargetState.Closed());
      record(closed, advance(id, Advance.CLOSING));
    }
    moved.forEach(it -> record(advance(it, Advance.CLOSED)));
    for (ShardId id : moved) {
      IncarnationId target = anyServer();
      var wanted = new ClusterChange.ShardWanted(id, new TargetState.OpenOn(target));
      record(wanted, new ClusterChange.ShardsAssigned(target, List.of(id)));
    }
    moved.forEach(it -> record(advance(it, Advance.OPENED)));
    for (int i = 0; i < REPORTS_PER_MOVE * MOVES_AT_ONCE; i++) {
      record(report(state.shard(new ShardId(1 + random.nextInt(SHARDS)))));
    }
    record(new ClusterChange.GarbageDeleted(List.copyOf(state.files().garbage())));
  }

  /** A flush, or a compaction of four files once the shard has eight. */
  private static ClusterChange report(ShardState shard) {
    long number = shard.assignment().changesRecorded() + 1;
    String path = StorageLayout.sortedFile(shard.epoch().value(), number);
    var added = new SortedFileRef(path, 64 << 20, RowKeyRange.ALL, Locator.fromBytes(new byte[84]));
    var removed = new ArrayList<SortedFileRef>();
    List<SortedFileRef> files = shard.contents().files();
    for (int i = 4; files.size() >= 8 && i < files.size(); i++) {
      removed.add(new SortedFileRef(files.get(i).path(), files.get(i).bytes(), RowKeyRange.ALL));
    }
    return new ClusterChange.FilesChanged(shard.id(), List.of(added), removed, number, true);
  }

  private static ClusterChange advance(ShardId shard, Advance advance) {
    return new ClusterChange.ShardsAdvanced(advance, List.of(shard));
  }

  private IncarnationId anyServer() {
    return new IncarnationId(1 + random.nextInt(SERVERS));
  }

  private void record(ClusterChange... changes) {
    for (ClusterChange change : changes) {
      state.apply(change, _ -> {});
      log.addChange(change);
    }
    log.endRecord();
    records++;
  }
}
