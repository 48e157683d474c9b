package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.counted;
import static io.refloat.shard.fixture.Words.increment;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.file.SortedFileWriter;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadedFilesTest {
  private static final long AHEAD = TestCluster.START_MICROS + 3_000_000;

  private final TestCluster cluster = new TestCluster();
  private HostedShard shard = cluster.openEmpty();

  @Test
  void aRetryIsAppliedOnceThoughALoadCoversAllOfTheShard() throws InterruptedException {
    Change lost = cluster.change("n", null, increment("g:n", 1));
    shard.write(lost);

    loadOneCell();

    assertThat(shard.write(lost)).isEqualTo(counted(1L));
  }

  @Test
  void anOwnerWhoseClockIsBehindStampsAboveTheLoad() throws InterruptedException {
    shard.write("n", increment("g:n", 1));

    loadOneCell();

    assertThat(shard.shard().timestampForLoad(1).micros()).isGreaterThan(AHEAD);
    shard.write("r", Words.put("f:", "later"));
    assertThat(shard.lastPickedTimestamp()).isGreaterThan(AHEAD);
  }

  private void loadOneCell() throws InterruptedException {
    var files = new ArrayList<>(shard.close().files());
    var path = new StoragePath("sorted/0/1");
    try (FileWriter file = cluster.storage().createFile(path)) {
      StoredCell cell =
          StoredCell.beforeRow(bytes("r"))
              .beforeFamily(TestCluster.F.id())
              .afterAllOf(CellType.PUT);
      cell.setVersion(AHEAD, 0, 0);
      var writer = new SortedFileWriter(file::write, FileLayout.small(1 << 10));
      writer.add(cell);
      long bytes = writer.finish(LoadedFiles.checkpoint(AHEAD));
      files.add(new FileRef(path, bytes, KeyRange.ALL, file.commit(), cluster.nextId()));
    }
    shard = cluster.open(new ShardRecord(KeyRange.ALL, files, List.of()));
  }
}
