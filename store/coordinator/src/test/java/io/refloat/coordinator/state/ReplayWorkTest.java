package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.knownbug.KnownBug;
import io.refloat.procedure.state.BatchWriter;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.Locator;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replay's time goes into touching and collecting objects, so their bytes stand for it here. */
class ReplayWorkTest {
  /** On a busy machine, ten million entries of 1,000 such bytes took 50 s, where 30 are allowed. */
  private static final int MOST_BYTES_PER_ENTRY = 600;

  private static final IncarnationId SERVER = new IncarnationId(1);
  private static final ShardId SHARD = new ShardId(1);

  private final ClusterDomain domain = new ClusterDomain();
  private final BatchWriter<ClusterChange> log = new BatchWriter<>(domain.changeCodec());

  @Test
  @KnownBug(id = "K19", failsWith = "[the bytes allocated for each entry]")
  void tenMillionReportsOfFilesAreLittleEnoughWorkForThirtySeconds() {
    record(new ClusterChange.ServerJoined("s", "r", new Address("s", 1), 1));
    record(new ClusterChange.ServerReady(SERVER));
    record(new ClusterChange.TableAdded("t", List.of(), List.of(), Granularity.MICROS));
    record(new ClusterChange.ShardsAssigned(SERVER, List.of(SHARD)));
    record(new ClusterChange.ShardsAdvanced(Advance.OPENED, List.of(SHARD)));
    List<SortedFileRef> before = List.of();
    for (int i = 1; i <= 20_000; i++) {
      var locator = Locator.fromBytes(new byte[64]);
      var files =
          List.of(new SortedFileRef(StorageLayout.sortedFile(1, i), 1, RowKeyRange.ALL, locator));
      record(new ClusterChange.FilesChanged(SHARD, files, before, i, false));
      before = List.of(files.getFirst().withLocator(Locator.NONE));
    }
    ByteBuffer batch = ByteBuffer.wrap(log.take(0));
    var ledger = new EngineState<>(domain, Retention.DEFAULT);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long start = threads.getCurrentThreadAllocatedBytes();
    int entries = ledger.replay(batch);

    assertThat((threads.getCurrentThreadAllocatedBytes() - start) / entries)
        .as("the bytes allocated for each entry")
        .isLessThan(MOST_BYTES_PER_ENTRY);
  }

  private void record(ClusterChange change) {
    log.addChange(change);
    log.endRecord();
  }
}
