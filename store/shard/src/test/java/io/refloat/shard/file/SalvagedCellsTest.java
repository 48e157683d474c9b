package io.refloat.shard.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.knownbug.KnownBug;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.SalvagedCells.Place;
import io.refloat.shard.file.SalvagedCells.Shape;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SalvagedCellsTest {
  private static final StoragePath PATH = new StoragePath("file");
  private static final int BLOCK_BYTES = 128;

  private final Random random = new Random(1);

  /** The gap falls on blocks, chunks, indexes of each level, filters and footers in turn. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void whereverTheGapIsOnlyTheCellsBesideItAreLost(int runs) {
    var values = new TreeMap<Integer, byte[]>();
    byte[] file = {};
    var known = new ArrayList<Place>();
    for (int run = 0; run < runs; run++) {
      var own = new TreeMap<Integer, byte[]>();
      for (int row = run; row < 900; row += runs) {
        own.put(row, bytes(random.nextInt(40) == 0 ? 1_200 : random.nextInt(16, 90)));
      }
      values.putAll(own);
      int start = file.length;
      file = concat(file, sortedFile(own, BLOCK_BYTES));
      known.add(new Place(start, file.length));
    }
    var shape = new Shape(runs > 1, known, FileLayout.small(BLOCK_BYTES));
    String text = textOf(file);
    var places = new TreeMap<Integer, Integer>();
    for (var row : values.entrySet()) {
      places.put(row.getKey(), text.indexOf(textOf(row.getValue()).substring(4, 12)));
    }
    assertThat(salvage(file, shape, 0, 0).keySet()).isEqualTo(values.keySet());

    for (int gap = file.length - 60; gap > 0; gap -= 331) {
      Map<Integer, byte[]> left = salvage(file, shape, gap, gap + 60);

      for (int row : values.keySet()) {
        if (left.containsKey(row) || Math.abs(places.getOrDefault(row, 0) - gap) > 1_600) {
          assertThat(Arrays.equals(left.remove(row), values.get(row))).as("row %d", row).isTrue();
        }
      }
      assertThat(left).isEmpty();
    }
  }

  @Test
  void blocksThatCompressWellAreFoundToo() {
    var values = new TreeMap<Integer, byte[]>();
    for (int row = 0; row < 2_000; row++) {
      values.put(row, new byte[random.nextInt(600)]);
    }
    byte[] file = sortedFile(values, 4 << 10);

    assertThat(salvage(file, 10, 11, false)).hasSizeBetween(1_970, 1_999);
  }

  @Test
  void theOnlyEntryOfAnIndexIsNotTakenForItsCell() {
    byte[] file = sortedFile(Map.of(1, bytes(50)), BLOCK_BYTES);

    assertThat(salvage(file, 0, 10, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {BLOCK_BYTES, 16 << 10})
  void aValueThatHoldsASortedFileIsNotTakenForCells(int blockBytes) {
    byte[] inner = sortedFile(Map.of(7, bytes(50)), BLOCK_BYTES);
    byte[] value = concat(bytes(40), inner, bytes(2_000));
    byte[] file = sortedFile(Map.of(1, value), blockBytes);

    assertThat(salvage(file, 0, 10, false)).isEmpty();
  }

  @Test
  void valuesThatLookLikeTheEntriesOfAnIndexAreKept() {
    assertLookalikeIsKept(false);
  }

  @Test
  void soAreThoseInAFileOfRuns() {
    assertLookalikeIsKept(true);
  }

  /** Those of sections and of subtrees. */
  @Test
  void soAreThoseThatLookLikeAnUpperIndex() {
    for (byte[] value : List.of(new byte[] {2, 0, 20, 20}, new byte[] {3, 0, 20})) {
      byte[] file = sortedFile(new TreeMap<>(Map.of(1, bytes(BLOCK_BYTES), 2, value)), BLOCK_BYTES);

      assertThat(salvage(file, file.length - 1, file.length, true)).containsOnlyKeys(1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreThoseThatSeemToPointIntoAGap(boolean ofRuns) {
    var values = new TreeMap<>(Map.of(1, bytes(BLOCK_BYTES), 2, new byte[] {1, 0, 20}));

    assertThat(salvage(sortedFile(values, BLOCK_BYTES), 0, 10, ofRuns)).containsOnlyKeys(2);
  }

  @Test
  void aValueThatHoldsARunIsNotTakenForCells() {
    byte[] inner = sortedFile(Map.of(7, bytes(50)), BLOCK_BYTES);
    byte[] file = sortedFile(Map.of(1, bytes(2_000)), 16 << 10);
    // As a value lies in a block that does not compress.
    System.arraycopy(inner, 0, file, 100, inner.length);

    assertThat(salvage(file, 0, 10, true)).as("rows that nobody wrote").isEmpty();
    assertThat(salvage(file, unindexed(true, 16 << 10), 0, 10)).as("with no manifest").isEmpty();
  }

  @Test
  void norIsOneThatHoldsBlocksFromOneGapToTheNext() {
    byte[] inner = sortedFile(rows(100, 20, 50), BLOCK_BYTES);
    byte[] file = sortedFile(Map.of(1, bytes(8_000)), 16 << 10);
    System.arraycopy(inner, 0, file, 100, inner.length);

    assertThat(salvage(file, unindexed(false, 16 << 10), 0, 10, 900, file.length)).isEmpty();
  }

  /** Its last chunk is a block of cells as it is before compression, and the gap takes its key. */
  @Test
  void norIsAChunkWhoseBlockIsLost() {
    var crafted = new RowBlockBuilder();
    StoredCell cell = cellOf(7, bytes(50));
    var _ = crafted.add(cell, cell.value());
    byte[] value = concat(bytes(FileLayout.small(BLOCK_BYTES).chunkBytes()), crafted.finish());
    byte[] file = sortedFile(new TreeMap<>(Map.of(1, bytes(BLOCK_BYTES), 2, value)), BLOCK_BYTES);
    int chunk = textOf(file).indexOf(textOf(cell.copyValue()).substring(4, 12));

    for (int gap = chunk; gap < chunk + 100; gap++) {
      assertThat(salvage(file, gap, file.length, false)).containsKey(1).doesNotContainKey(7);
    }
  }

  @Test
  void valuesThatLookLikeAnIndexWhoseBlockIsLostAreKeptIfTheTrueIndexIsLeft() {
    var values = new TreeMap<>(Map.of(1, bytes(BLOCK_BYTES), 2, new byte[] {3, 0, 20}));

    assertThat(salvage(sortedFile(values, BLOCK_BYTES), 0, 10, false)).containsOnlyKeys(2);
  }

  /** The bound that the manual states. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoIndexAtAllAGapCostsAtMostAMegabyteMore(boolean ofRuns) {
    Map<Integer, byte[]> values = rows(0, 3_000, 1_000);
    byte[] file = sortedFile(values, 16 << 10);

    Map<Integer, byte[]> left =
        salvage(file, unindexed(ofRuns, 16 << 10), 500_000, 500_100, file.length - 1, file.length);

    assertThat(left).hasSizeGreaterThan(2_000).containsKeys(0, 400, 1_500, 2_999);
    left.forEach((row, value) -> assertThat(value).isEqualTo(values.get(row)));
  }

  /** The gap can touch two blocks, of 17 rows each. */
  @Test
  @KnownBug(id = "N9", failsWith = "[rows that are left] Expecting actual:")
  void withNoIndexAtAllAGapCostsOnlyItsOwnBlocks() {
    byte[] file = sortedFile(rows(0, 3_000, 1_000), 16 << 10);

    Map<Integer, byte[]> left =
        salvage(file, unindexed(false, 16 << 10), 500_000, 500_100, file.length - 1, file.length);

    assertThat(left.size()).as("rows that are left").isGreaterThanOrEqualTo(3_000 - 2 * 17);
  }

  private Map<Integer, byte[]> rows(int first, int count, int valueBytes) {
    var values = new TreeMap<Integer, byte[]>();
    for (int row = first; row < first + count; row++) {
      values.put(row, bytes(valueBytes));
    }
    return values;
  }

  private static Shape unindexed(boolean ofRuns, int blockBytes) {
    return new Shape(ofRuns, List.of(), FileLayout.small(blockBytes));
  }

  private void assertLookalikeIsKept(boolean ofRuns) {
    var values = new TreeMap<>(Map.of(1, bytes(BLOCK_BYTES), 2, new byte[] {1, 0, 20}));
    byte[] file = sortedFile(values, BLOCK_BYTES);

    assertThat(salvage(file, file.length - 1, file.length, ofRuns).keySet())
        .as("rows that are left")
        .containsExactly(1, 2);
  }

  @Test
  void aValueThatHoldsABlockAndTheStartOfAnEndlessOneIsNotTakenForCells() {
    var cells = new CellBlockBuilder(new FileLayout(BLOCK_BYTES, true));
    var _ = cells.add(cellOf(7, bytes(50)), null);
    ByteBuffer block = cells.finish();
    ByteBuffer value = ByteBuffer.wrap(bytes(2_000)).position(40).put(block);
    value.putInt(random.nextInt()).putInt(0x1234 | BlockCodec.IS_ZSTD).putInt(0x1213);
    byte[] file = sortedFile(Map.of(1, bytes(2_000)), 16 << 10);
    // As a value lies in a block that does not compress.
    System.arraycopy(value.array(), 0, file, 100, 1_000);

    assertThat(salvage(file, 0, 10, false)).isEmpty();
  }

  private static StoredCell cellOf(int row, byte[] value) {
    var in = new ByteReader(ByteBuffer.allocate(4 + value.length).putInt(row).put(value).array());
    var cell = new StoredCell();
    cell.readRow(in, 4);
    cell.readColumn(CellType.PUT, 1, in, 0);
    cell.setVersion(1, 1, 1);
    cell.readValue(in, value.length);
    return cell;
  }

  private static String textOf(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private static byte[] concat(byte[]... parts) {
    var out = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }

  private byte[] bytes(int count) {
    var bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] sortedFile(Map<Integer, byte[]> values, int blockBytes) {
    var out = new ByteArrayOutputStream();
    var writer =
        new SortedFileWriter(
            bytes ->
                out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining()),
            new FileLayout(blockBytes, true));
    values.forEach((row, value) -> writer.add(cellOf(row, value)));
    writer.finish(new WriteHistorySnapshot(new Sequence(1, 1), 0, new byte[1]));
    return out.toByteArray();
  }

  private static Map<Integer, byte[]> salvage(byte[] whole, int gap, int gapEnd, boolean ofRuns) {
    var shape =
        new Shape(ofRuns, List.of(new Place(0, whole.length)), FileLayout.small(BLOCK_BYTES));
    return salvage(whole, shape, gap, gapEnd);
  }

  /** Each gap is given by its start and its end. */
  private static Map<Integer, byte[]> salvage(byte[] whole, Shape shape, int... gaps) {
    byte[] damaged = whole.clone();
    for (int i = 0; i < gaps.length; i += 2) {
      Arrays.fill(damaged, gaps[i], gaps[i + 1], (byte) 0);
    }
    var storage = new MemoryStorage(Environment.system());
    try (FileWriter out = storage.createFile(PATH)) {
      out.write(ByteBuffer.wrap(damaged));
      out.commit();
    }
    FileReader file = storage.openFile(PATH);
    var remains = new ArrayList<FileRemains>();
    for (int i = 0; i <= gaps.length; i += 2) {
      remains.add(
          new FileRemains(
              file, i == 0 ? 0 : gaps[i - 1], i == gaps.length ? whole.length : gaps[i]));
    }
    remains.removeIf(it -> it.start() == it.end());
    var found = new TreeMap<Integer, byte[]>();
    for (CellCursor cursor : SalvagedCells.in(PATH, remains, shape, _ -> true, _ -> {}).cursors()) {
      int last = -1;
      for (StoredCell cell = cursor.next(); cell != null; cell = cursor.next()) {
        int row = ByteBuffer.wrap(cell.copyRow()).getInt();
        if (row <= last || found.put(row, cell.copyValue()) != null) {
          throw new AssertionError("row " + row + " comes out of order, or twice");
        }
        last = row;
      }
    }
    return found;
  }
}
