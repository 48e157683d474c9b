package io.refloat.drill.steady;

import com.google.protobuf.ByteString;
import io.refloat.drill.steady.Series.Point;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.file.SortedFileWriter;
import io.refloat.shard.file.WriteHistorySnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * The bytes of a sorted file for each cell, on many kinds of data. It asserts nothing, and runs
 * only when named; {@code journal/decisions/column-blocks.md} has the figures.
 */
class FileSizeBenchmark {
  private static final int SERIES = 1_000;
  private static final int TICKS = 720;
  private static final Comparator<Point> ORDER =
      Comparator.comparing(Point::row, ByteString.unsignedLexicographicalComparator())
          .thenComparing(Point::qualifier, ByteString.unsignedLexicographicalComparator())
          .thenComparingLong(it -> -it.micros());

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void madeUpData() {
    List<Point> mix = points(SERIES, TICKS, _ -> true);
    print("a row for each hour", mix, it -> it);
    for (Series.Kind kind : Series.Kind.values()) {
      print("only " + kind, points(SERIES, TICKS, it -> it.kind() == kind), it -> it);
    }
    print(
        "the server's timestamps",
        mix,
        it ->
            new Point(
                it.row(),
                it.qualifier(),
                it.micros() + (long) (random.nextExponential() * 200_000),
                it.value()));
    print(
        "versions of one column",
        mix,
        it -> new Point(seriesOf(it), text("v"), it.micros(), it.value()));
    print(
        "a row for each point",
        mix,
        it ->
            new Point(
                seriesOf(it).concat(number(it.micros())), text("v"), it.micros(), it.value()));
    print(
        "a row for five metrics of a host",
        mix,
        it ->
            new Point(
                it.row().substring(8).concat(text("#" + tick(it) / 1_000_000)),
                text("metric" + it.row().byteAt(3)),
                tick(it),
                it.value()));
    print(
        "counters as text",
        points(SERIES, TICKS, it -> it.kind() == Series.Kind.COUNTER),
        it -> withValue(it, text("" + it.value().asReadOnlyByteBuffer().getLong())));
    for (int ticks : List.of(1, 6, 30, 180)) {
      print(ticks + " points of each series", points(100_000 / ticks, ticks, _ -> true), it -> it);
    }
    List<Point> some = points(100_000, 1, _ -> true);
    print("events in JSON", some, it -> withValue(it, event()));
    print("100 random bytes", some, it -> withValue(it, noise()));
  }

  /** The file has a name, a second and a value on each line, with tabs between them. */
  @Test
  @EnabledIfSystemProperty(named = "refloat.points", matches = ".+")
  void recordedData() throws IOException {
    var numbers = new HashMap<String, Integer>();
    var points = new ArrayList<Point>();
    for (String line : Files.readAllLines(Path.of(System.getProperty("refloat.points", "")))) {
      String[] fields = line.split("\t", -1);
      long second = Long.parseLong(fields[1]);
      long value =
          fields[2].contains(".")
              ? Double.doubleToLongBits(Double.parseDouble(fields[2]))
              : Long.parseUnsignedLong(fields[2]);
      ByteString row =
          number(numbers.computeIfAbsent(fields[0], _ -> numbers.size()))
              .concat(number(second / 3600))
              .concat(text("host1"));
      points.add(
          new Point(
              row, number(second % 3600 << 4).substring(6), second * 1_000_000, number(value)));
    }
    print(numbers.size() + " recorded series", points, it -> it);
    Map<ByteString, List<Point>> byRow = points.stream().collect(Collectors.groupingBy(Point::row));
    byRow
        .values()
        .removeIf(row -> 2 * row.stream().map(Point::value).distinct().count() < row.size());
    print(
        "those that mostly change",
        byRow.values().stream().flatMap(List::stream).toList(),
        it -> it);
  }

  private static List<Point> points(int series, int ticks, Predicate<Series> wanted) {
    return IntStream.range(0, series)
        .mapToObj(it -> new Series(Long.getLong("refloat.seed", 1), it))
        .filter(wanted)
        .flatMap(it -> Stream.generate(it::next).limit(ticks).flatMap(Optional::stream))
        .toList();
  }

  private void print(String what, List<Point> points, UnaryOperator<Point> reshape) {
    List<Point> sorted = points.stream().map(reshape).sorted(ORDER).toList();
    FileLayout flushed = FileLayout.small(16 << 10);
    System.out.printf(
        "%-34s  flushed: %s; compacted: %s%n",
        what,
        write(sorted, flushed, true),
        write(sorted, FileLayout.of(16 << 10, 1L << 30), false));
  }

  /**
   * Edits are numbered as if a thousand came each second. A compaction gives them all one number.
   */
  private String write(List<Point> points, FileLayout layout, boolean numbered) {
    var cells = new ArrayList<StoredCell>();
    long first = points.stream().mapToLong(Point::micros).min().orElseThrow();
    for (Point point : points) {
      var in =
          new ByteReader(point.row().concat(point.qualifier()).concat(point.value()).toByteArray());
      var cell = new StoredCell();
      cell.readRow(in, point.row().size());
      cell.readColumn(CellType.PUT, 1, in, point.qualifier().size());
      cell.setVersion(
          point.micros(),
          250_000,
          1_000_000 + (numbered ? (point.micros() - first) / 1000 + random.nextInt(400) : 0));
      cell.readValue(in, in.remaining());
      cells.add(cell);
    }
    long start = System.nanoTime();
    var writer = new SortedFileWriter(_ -> {}, layout);
    cells.forEach(writer::add);
    long bytes = writer.finish(new WriteHistorySnapshot(Sequence.FIRST, 0, new byte[0]));
    return "%6.2f (%4d ns)"
        .formatted((double) bytes / cells.size(), (System.nanoTime() - start) / cells.size());
  }

  private ByteString event() {
    return text(
        "{\"user\":%d,\"path\":\"/api/v2/%s/%d\",\"status\":%d,\"millis\":%d,\"region\":\"eu-west-%d\"}"
            .formatted(
                random.nextInt(1_000_000),
                List.of("orders", "carts", "search", "items").get(random.nextInt(4)),
                random.nextInt(100_000),
                random.nextInt(20) == 0 ? 500 : 200,
                (int) (40 * random.nextExponential()),
                random.nextInt(3)));
  }

  private ByteString noise() {
    var value = new byte[100];
    random.nextBytes(value);
    return ByteString.copyFrom(value);
  }

  private static Point withValue(Point point, ByteString value) {
    return new Point(point.row(), point.qualifier(), point.micros(), value);
  }

  private static long tick(Point point) {
    return point.micros() - point.micros() % 10_000_000;
  }

  private static ByteString seriesOf(Point point) {
    return point.row().substring(0, 4).concat(point.row().substring(8));
  }

  private static ByteString number(long value) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
