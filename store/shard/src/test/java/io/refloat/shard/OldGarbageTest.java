package io.refloat.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * Space comes back unasked from files that have no summary. Release 0.0.10 flushed {@code
 * format-2.sorted} at cluster version 5, with 900 random bytes in g:a of each of 20 rows.
 */
class OldGarbageTest {
  private static final int ROWS = 20;
  private static final long AGE = TimeUnit.HOURS.toMicros(1);

  private final TestCluster cluster = new TestCluster(new ShardSettings(1 << 10, 1 << 20, 200_000));

  @Test
  void deletingItsRowsFreesIt() throws Exception {
    HostedShard shard = openOnOldFile();
    for (int row = 1; row < ROWS; row++) {
      shard.write("row " + row, new Mutation.DeleteRow());
    }
    shard.flush();

    assertSheds(shard);
    assertThat(shard.read("row 0")).hasSize(1);
    assertThat(shard.read("row 1")).isEmpty();
  }

  @Test
  void soDoesTheirExpiry() throws Exception {
    cluster.alter(new FamilySpec(TestCluster.G.id(), "g", 1, AGE));
    HostedShard shard = openOnOldFile();

    cluster.moveClock(2 * AGE);

    assertSheds(shard);
  }

  private static void assertSheds(HostedShard shard) throws InterruptedException {
    assertThat(shard.shard().mayHaveGarbage()).as("a survey is due").isTrue();
    assertThat(shard.shard().shedGarbage(() -> false, _ -> {})).isTrue();
    assertThat(shard.changes().getLast().added())
        .singleElement()
        .satisfies(it -> assertThat(it.bytes()).isLessThan(3_000));
  }

  /** A first survey has found nothing in it. */
  private HostedShard openOnOldFile() throws IOException, InterruptedException {
    for (int id = 0; id < 2 * ROWS; id++) {
      cluster.nextId(); // the file remembers these changes, and would take new ones for retries
    }
    var path = new StoragePath("sorted/" + cluster.nextId() + "/old");
    FileRef old;
    try (var in = requireNonNull(getClass().getResourceAsStream("/format-2.sorted"));
        FileWriter file = cluster.storage().createFile(path)) {
      byte[] stored = in.readAllBytes();
      file.write(ByteBuffer.wrap(stored));
      file.commit();
      old = new FileRef(path, stored.length, KeyRange.ALL);
    }
    HostedShard shard = cluster.open(new ShardRecord(KeyRange.ALL, List.of(old), List.of()));
    assertThat(shard.shard().shedGarbage(() -> false, _ -> {})).isFalse();
    assertThat(shard.shard().mayHaveGarbage()).isFalse();
    return shard;
  }
}
