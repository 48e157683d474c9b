package io.refloat.shard.columns;

import static io.refloat.shard.fixture.Words.bytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.StoredCell;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whatever cells a block by columns is given, it gives back, from any place. */
class ColumnBlockTest {
  private static final List<String> NEARLY_NUMBERS =
      List.of(
          "-0",
          "-0.0",
          "0.0",
          "007",
          "1.",
          ".5",
          "-",
          "+1",
          "1e3",
          "1.2.3",
          "0.000001",
          "999999999999999999",
          "-9223372036854775808");

  @Test
  void anyNumbersComeBackExactly() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 20_000; trial++) {
      long[] numbers = LongStream.generate(series(random)).limit(random.nextInt(1, 400)).toArray();
      var cuts = new BitSet();
      random.ints(random.nextInt(4), 0, numbers.length).forEach(cuts::set);
      var out = new ByteWriter(0);
      new LongPacker().write(numbers, numbers.length, cuts, out);
      out.writeLong(-1);

      var column = new PackedLongs(out.reader(), new DecodedBytes());
      int any = random.nextInt(numbers.length);
      assertThat(column.get(any)).isEqualTo(numbers[any]);
      assertThat(IntStream.range(0, numbers.length).mapToLong(column::get).toArray())
          .isEqualTo(numbers);
    }
  }

  @Test
  void cellsComeBackInOrderAndSeeksFindThem() {
    var random = new SplittableRandom(2);
    for (int trial = 0; trial < 1_000; trial++) {
      List<StoredCell> cells = cells(random);
      int rows = (int) cells.stream().mapToInt(StoredCell::rowTo).distinct().count();
      var builder = new ColumnBlockBuilder(cells.getFirst().array(), rows, cells.size());
      cells.forEach(builder::add);
      byte[] block = builder.finish();

      var all = new ColumnBlockCursor(block);
      List<StoredCell> copies = cells.stream().map(_ -> requireNonNull(all.next()).copy()).toList();
      assertThat(all.next()).isNull();
      assertThat(copies.stream().map(ColumnBlockTest::show).toList())
          .isEqualTo(cells.stream().map(ColumnBlockTest::show).toList());
      seekThrough(cells, block, random);
      passOldPuts(cells, block, cells.get(random.nextInt(cells.size())).timestamp());
    }
  }

  private static void passOldPuts(List<StoredCell> cells, byte[] block, long from) {
    var cursor = new ColumnBlockCursor(block);
    var passed = new TreeSet<>(cells);
    for (StoredCell cell = cursor.nextFrom(from); cell != null; cell = cursor.nextFrom(from)) {
      passed.remove(cell);
    }
    assertThat(passed).allMatch(it -> it.kind() == CellType.PUT && it.timestamp() < from);
  }

  private static void seekThrough(List<StoredCell> cells, byte[] block, RandomGenerator random) {
    var sorted = new TreeSet<>(cells);
    var cursor = new ColumnBlockCursor(block);
    StoredCell at = new StoredCell();
    for (int i = random.nextInt(3); at != null && i < cells.size(); i += random.nextInt(1, 30)) {
      StoredCell near = cells.get(i);
      StoredCell key =
          switch (random.nextInt(5)) {
            case 0 -> StoredCell.beforeRow(near.copyRow());
            case 1 ->
                StoredCell.beforeRow(Arrays.copyOf(near.copyRow(), near.copyRow().length + 1));
            case 2 -> near.afterScopeOf(CellType.inTag(random.nextInt(4)));
            default -> near;
          };
      assertThat(show(new ColumnBlockCursor(block).lastBefore(key)))
          .isEqualTo(show(sorted.lower(key)));
      if (at.compareTo(key) < 0) {
        at = sorted.ceiling(key);
        assertThat(show(cursor.seek(key))).isEqualTo(show(at));
      }
    }
  }

  /** In one array. Rows are wide or narrow, and their values run along them or down the columns. */
  private static List<StoredCell> cells(RandomGenerator random) {
    var out = new ByteWriter(1 << 18);
    int width = 1 << random.nextInt(8);
    List<byte[]> qualifiers = keys(width, random);
    List<Supplier<byte[]>> values =
        Stream.generate(() -> values(random)).limit(random.nextBoolean() ? 1 : width).toList();
    LongSupplier timestamps = series(random);
    int oddOneIn = random.nextBoolean() ? 8 : 10_000;
    var cells = new TreeSet<StoredCell>();
    for (byte[] row : keys(random.nextInt(1, 600 / width), random)) {
      var cell = new StoredCell();
      cell.readRow(place(row, out), row.length);
      for (int column = 0;
          column < qualifiers.size();
          column += random.nextInt(oddOneIn) == 0 ? 0 : 1 + random.nextInt(9) / 8) {
        boolean odd = random.nextInt(oddOneIn) == 0;
        byte[] qualifier = qualifiers.get(column);
        byte[] value = values.get(column % values.size()).get();
        cell.readColumn(
            odd ? CellType.inTag(random.nextInt(4)) : CellType.PUT,
            odd ? random.nextInt(-1, 3) : 1,
            place(qualifier, out),
            qualifier.length);
        cell.setVersion(timestamps.getAsLong() & Long.MAX_VALUE, odd ? 6 : 7, random.nextInt(1000));
        cell.setLimitsVersion(
            odd ? StoredCell.PICKED : 0, odd ? random.nextInt(Integer.MAX_VALUE) : 0);
        cell.readValue(place(value, out), value.length);
        cells.add(cell.copy());
      }
    }
    return List.copyOf(cells);
  }

  private static ByteReader place(byte[] bytes, ByteWriter out) {
    out.write(bytes, 0, bytes.length);
    return new ByteReader(out.array(), out.size() - bytes.length, out.size());
  }

  private static List<byte[]> keys(int count, RandomGenerator random) {
    LongSupplier numbers = series(random);
    int usual = random.nextInt(14);
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    for (int i = 0; i < count; i++) {
      keys.add(
          lastBytes(numbers.getAsLong(), random.nextInt(20) == 0 ? random.nextInt(14) : usual));
    }
    return List.copyOf(keys);
  }

  private static Supplier<byte[]> values(RandomGenerator random) {
    LongSupplier numbers = series(random);
    int usual = random.nextInt(6);
    return () ->
        switch (random.nextInt(30) == 0 ? random.nextInt(6) : usual) {
          case 0 -> lastBytes(numbers.getAsLong(), random.nextInt(14));
          case 1 -> NumberText.spell(numbers.getAsLong(), random.nextInt(3));
          case 2 -> bytes(NEARLY_NUMBERS.get(random.nextInt(NEARLY_NUMBERS.size())));
          default -> lastBytes(numbers.getAsLong(), Long.BYTES);
        };
  }

  private static byte[] lastBytes(long number, int length) {
    return Arrays.copyOfRange(ByteBuffer.allocate(16).putLong(8, number).array(), 16 - length, 16);
  }

  /** Numbers that climb, wander or jump, of any size, as integers, doubles or floats. */
  private static LongSupplier series(RandomGenerator random) {
    long[] level = {random.nextLong() >> random.nextInt(64)};
    long factor = random.nextBoolean() ? 1 : random.nextLong() >> random.nextInt(64);
    int shift = random.nextInt(64);
    int kind = random.nextInt(7);
    List<Long> outliers =
        List.of(
            0L,
            -1L,
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            Double.doubleToRawLongBits(Double.NaN),
            random.nextLong());
    return () -> {
      long noise = random.nextLong() >> shift;
      return switch (random.nextInt(200) == 0 ? -1 : kind) {
        case 0 -> level[0];
        case 1 -> level[0] += factor;
        case 2 -> level[0] += factor * noise;
        case 3 -> level[0] + factor * noise;
        case 4 -> Double.doubleToRawLongBits(noise / 100.0);
        case 5 -> Integer.toUnsignedLong(Float.floatToRawIntBits((float) (noise / 10.0)));
        default -> outliers.get(random.nextInt(outliers.size()));
      };
    };
  }

  private static List<Object> show(@Nullable StoredCell cell) {
    HexFormat hex = HexFormat.of();
    return cell == null
        ? List.of()
        : List.of(
            hex.formatHex(cell.copyRow()),
            cell.family(),
            hex.formatHex(cell.copyQualifier()),
            cell.kind(),
            cell.timestamp(),
            cell.sequence(),
            cell.isPicked(),
            cell.limitsVersion(),
            hex.formatHex(cell.copyValue()));
  }
}
