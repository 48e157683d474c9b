package io.refloat.shard.file;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SortedFileTest {
  private static final StoragePath PATH = new StoragePath("test/file");
  private static final WriteHistorySnapshot CHECKPOINT =
      new WriteHistorySnapshot(new Sequence(1, 1), 0, new byte[1]);
  private static final int BLOCK_BYTES = 16 << 10;

  private final SharedStorage storage = new MemoryStorage(Environment.system());
  private final MemoryBudget budget = new MemoryBudget(Environment.system(), 1 << 30);
  private final ReadScope scope =
      ReadScope.waiting(MemoryMeter.unlimited(budget, MemoryBudget.Use.FLUSH));
  private final Random random = new Random(1);
  private final BlockCache cache = new BlockCache(1 << 30);

  @Test
  void whatACursorKeepsOfABlockInColumnsIsCountedAndLittleInAForwardScan() {
    List<byte[]> rows =
        IntStream.range(0, 8_000).mapToObj(i -> ByteBuffer.allocate(8).putLong(i).array()).toList();
    SortedFile file =
        write(
            FileLayout.small(64 << 10),
            rows.stream()
                .map(
                    row -> {
                      StoredCell cell = cell(row, row);
                      long number = ByteBuffer.wrap(row).getLong() + 1;
                      cell.setVersion(number, number, number);
                      return cell;
                    }));
    var meter = MemoryMeter.unlimited(budget, MemoryBudget.Use.FLUSH);
    CellCursor cursor = file.cursor(ReadScope.waiting(meter));
    StoredCell cell = cursor.seek(StoredCell.beforeRow(rows.getFirst()));
    long atFirst = meter.reservedBytes();

    while (cell != null) {
      cell = cursor.next();
    }
    assertThat(meter.reservedBytes() - atFirst).isLessThan(128 << 10);

    rows.reversed().forEach(row -> cursor.rewindBelow(StoredCell.beforeRow(row)));
    assertThat(meter.reservedBytes() - atFirst).isGreaterThan(128 << 10);
  }

  @Test
  void aFileOfTheFirstFormatIsStillRead() throws IOException {
    byte[] stored;
    try (var in = requireNonNull(getClass().getResourceAsStream("/format-1.sorted"))) {
      stored = in.readAllBytes();
    }
    SortedFile file = store(out -> out.write(ByteBuffer.wrap(stored)));

    for (int row = 0; row < 130; row++) {
      StoredCell key = StoredCell.beforeRow(new byte[] {(byte) row});
      assertThat(file.mayHave(key, scope)).isTrue();
      assertThat(requireNonNull(file.cursor(scope).seek(key)).copyValue()).containsExactly(row);
    }
  }

  @Test
  void anOutlineWithOneWrongBitHidesNoRow() {
    long[] keys = random.longs(100, 0, Long.MAX_VALUE).sorted().toArray();
    SortedFile file =
        write(
            FileLayout.small(BLOCK_BYTES),
            Arrays.stream(keys).mapToObj(key -> cell(rowOf(key), new byte[1])));
    byte[] list = FileOutline.encode(List.of(file.outline(true)).iterator());
    assertThat(FileOutline.decode(ByteBuffer.wrap(list))).hasSize(1);

    for (int bit = 0; bit < list.length * Byte.SIZE; bit++) {
      byte[] damaged = list.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      try {
        for (FileOutline outline : FileOutline.decode(ByteBuffer.wrap(damaged))) {
          SortedFile opened =
              SortedFile.open(storage, new BlockCache(1 << 20), file.ref(), outline);
          assertThat(Arrays.stream(keys)).as("bit %d", bit).allMatch(key -> mayHave(opened, key));
        }
      } catch (CorruptDataException _) {
        // An heir then reads the file itself.
      }
    }
  }

  @Test
  void everyKeyIsFoundOrPassedInATreeOfManyLevels() {
    var rows = new TreeSet<byte[]>(Arrays::compareUnsigned);
    Stream.generate(this::shortKey).limit(3_000).forEach(rows::add);
    SortedFile file = write(new FileLayout(1, true), rows.stream().map(row -> cell(row, row)));

    for (int i = 0; i < 3_000; i++) {
      CellCursor cursor = file.cursor(scope);
      byte[] row = shortKey();
      StoredCell found = cursor.seek(StoredCell.beforeRow(row));
      assertThat(found == null ? null : found.copyValue()).isEqualTo(rows.ceiling(row));
      assertThat(file.mayHave(StoredCell.beforeRow(row), scope) || !rows.contains(row)).isTrue();
      byte[] further = shortKey();
      if (found != null && Arrays.compareUnsigned(found.copyRow(), further) < 0) {
        found = cursor.seek(StoredCell.beforeRow(further));
        assertThat(found == null ? null : found.copyValue()).isEqualTo(rows.ceiling(further));
      }
    }
  }

  @Test
  void noIndexGrowsWithTheFileEvenForTheLongestKeys() {
    List<byte[]> rows =
        IntStream.range(0, 20_000)
            .mapToObj(i -> ByteBuffer.allocate(4 << 10).putInt((4 << 10) - 4, i).array())
            .toList();
    SortedFile file =
        write(FileLayout.small(BLOCK_BYTES), rows.stream().map(row -> cell(row, new byte[0])));

    assertThat(file.cursor(scope).seek(StoredCell.beforeRow(rows.getLast()))).isNotNull();
    assertThat(budget.used(MemoryBudget.Use.FLUSH)).isLessThan(256 << 10);
  }

  /** At this rate two billion rows need 1.3 GB, which is a third of a heap of 4 GB. */
  @Test
  void theFiltersAndIndexesOfALargeFileOfSmallRowsTakeTwoThirdsOfAByteForEach() {
    long[] keys = random.longs(300_000, 0, Long.MAX_VALUE).sorted().toArray();
    SortedFile file =
        write(
            new FileLayout(BLOCK_BYTES, true),
            Arrays.stream(keys).mapToObj(key -> cell(rowOf(key), new byte[40])));

    assertThat(Arrays.stream(keys)).allMatch(key -> mayHave(file, key));
    assertThat(cache.bytes()).isLessThan(keys.length * 2L / 3);
    assertThat(Arrays.stream(keys).filter(key -> mayHave(file, key + 1)).count())
        .isLessThan(keys.length / 6);
  }

  private boolean mayHave(SortedFile file, long key) {
    return file.mayHave(StoredCell.beforeRow(rowOf(key)), scope);
  }

  private static byte[] rowOf(long key) {
    return ByteBuffer.allocate(24).putLong(key).array();
  }

  /** Of few letters, so that many are prefixes of others. */
  private byte[] shortKey() {
    var key = new byte[random.nextInt(1, 9)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) random.nextInt(-1, 3);
    }
    return key;
  }

  private static StoredCell cell(byte[] row, byte[] value) {
    var in =
        new ByteReader(ByteBuffer.allocate(row.length + value.length).put(row).put(value).array());
    var cell = new StoredCell();
    cell.readRow(in, row.length);
    cell.readColumn(CellType.PUT, 1, in, 0);
    cell.setVersion(1, 1, 1);
    cell.readValue(in, value.length);
    return cell;
  }

  private SortedFile write(FileLayout layout, Stream<StoredCell> cells) {
    return store(
        out -> {
          var writer = new SortedFileWriter(out::write, layout);
          cells.forEach(writer::add);
          writer.finish(CHECKPOINT);
        });
  }

  private SortedFile store(Consumer<FileWriter> contents) {
    try (FileWriter out = storage.createFile(PATH)) {
      contents.accept(out);
      out.commit();
    }
    var ref = new FileRef(PATH, storage.openFile(PATH).length(), KeyRange.ALL);
    return SortedFile.open(storage, cache, ref);
  }
}
