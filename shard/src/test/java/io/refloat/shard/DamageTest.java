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
import io.refloat.shard.model.LogPiece;
import io.refloat.storage.StoragePath;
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

  private void assertEveryBitMatters(ShardRecord record, StoragePath path, long from, long bytes) {
    for (long bit = from * 8; bit < (from + bytes) * 8; bit++) {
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

    assertEveryBitMatters(record, file.path(), 0, file.bytes());
  }

  @Test
  void anyFlippedBitOfALogPieceIsAClearError() {
    ShardRecord record = shard.crash();
    LogPiece piece = record.pieces().getFirst();

    assertEveryBitMatters(record, piece.path(), piece.offset(), piece.bytes());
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

  @Test
  void aLogPieceCutAnywhereIsAClearError() {
    ShardRecord record = shard.crash();
    LogPiece whole = record.pieces().getFirst();

    for (long length = 0; length < whole.bytes(); length++) {
      var cut =
          new LogPiece(
              whole.path(), whole.offset(), length, whole.edits(), whole.epoch(), whole.range());
      assertRefused(record.withPieces(List.of(cut)), whole.path());
    }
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
