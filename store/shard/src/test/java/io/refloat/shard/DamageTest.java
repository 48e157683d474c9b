package io.refloat.shard;

import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.storage.StoragePath;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Storage promises never to return wrong bytes. These tests break that promise everywhere. */
class DamageTest {
  private static final int ROWS = 7;

  private final TestCluster cluster = new TestCluster(new ShardSettings(100, 1 << 20, 1000));
  private final HostedShard shard = cluster.openEmpty();

  @BeforeEach
  void fill() {
    for (int i = 0; i < ROWS; i++) {
      shard.write("row " + i, put("f:a", "value " + i), delete("g:b"), increment("g:n", i));
    }
    cluster.replaceCache(0);
  }

  private void readAll(ShardRecord record) {
    HostedShard reopened = cluster.open(record);
    for (int i = 0; i < ROWS; i++) {
      assertThat(reopened.read("row " + i)).hasSize(2).startsWith("f:a=value " + i);
    }
  }

  private void assertRefused(ShardRecord record, StoragePath path) {
    assertThatThrownBy(() -> readAll(record))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(path.name());
  }

  private void assertEveryBitMatters(ShardRecord record, StoragePath path, long bytes) {
    for (long bit = 0; bit < bytes * 8; bit++) {
      UnaryOperator<byte[]> flip = flip((int) bit);
      cluster.storage().damageFile(path, flip);
      assertRefused(record, path);
      cluster.storage().damageFile(path, flip);
    }
    readAll(record);
  }

  private static UnaryOperator<byte[]> flip(int bit) {
    return whole -> {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      return damaged;
    };
  }

  @Test
  void anyFlippedBitOfASortedFileIsAClearError() throws InterruptedException {
    ShardRecord record = shard.close();
    FileRef file = record.files().getFirst();

    assertEveryBitMatters(record, file.path(), file.bytes());
  }

  @Test
  void anyFlippedBitOfALogsTailIsAClearError() {
    ShardRecord record = shard.crash();
    byte[] tail = joined(shard.log());

    for (int bit = 0; bit < tail.length * 8; bit++) {
      assertTailRefused(record, List.of(flip(bit).apply(tail)));
    }
    readAll(withTail(record, List.of(tail)));
  }

  @Test
  void aSortedFileCutAnywhereIsAClearErrorEvenIfItsRecordAgrees() throws InterruptedException {
    ShardRecord record = shard.close();
    FileRef file = record.files().getFirst();

    for (long length = file.bytes() - 1; length >= 0; length--) {
      cluster.storage().damageFile(file.path(), whole -> Arrays.copyOf(whole, whole.length - 1));
      assertRefused(record, file.path());
      var cut = new FileRef(file.path(), length, file.range());
      assertRefused(new ShardRecord(record.range(), List.of(cut), List.of()), file.path());
    }
  }

  /** A cut between two edits shows as a gap, when the next one comes. */
  @Test
  void aStretchOfALogsTailCutAnywhereIsAClearError() {
    byte[] stretch = joined(shard.log());
    shard.write("next", put("f:a", "v"));
    byte[] next = shard.log().getLast();
    ShardRecord record = shard.crash();

    for (int length = 0; length < stretch.length; length++) {
      assertTailRefused(record, List.of(Arrays.copyOf(stretch, length), next));
    }
    for (int length = 1; length < next.length; length++) {
      assertTailRefused(record, List.of(stretch, Arrays.copyOf(next, length)));
    }
    readAll(withTail(record, List.of(stretch, next)));
  }

  private void assertTailRefused(ShardRecord record, List<byte[]> tail) {
    assertThatThrownBy(() -> cluster.open(withTail(record, tail)))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("the log of " + shard.epoch());
  }

  private static ShardRecord withTail(ShardRecord record, List<byte[]> tail) {
    return record.withDead(record.dead().getFirst().with(List.of(), tail));
  }

  private static byte[] joined(List<byte[]> edits) {
    var bytes = new ByteArrayOutputStream();
    edits.forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }

  @Test
  void randomBytesAreNeverTakenForAnEdit() {
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      var noise = new byte[1 + random.nextInt(200)];
      random.nextBytes(noise);
      assertThatThrownBy(new EditScanner(ByteBuffer.wrap(noise))::next)
          .isInstanceOf(CorruptDataException.class);
    }
  }
}
