package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.drill.model.DrawnChange.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws one worker's changes, selections and limits. */
final class RequestChooser {
  private static final long SECOND = 1_000_000;
  private static final int WIDE_COLUMNS = 1_500;
  private static final int WIDE_VALUE_BYTES = 800;
  private static final int MOST_PARTS = 4;

  /** Some pass within a run, and all but the last within a jump of a clock. */
  private static final List<Integer> AGES_IN_SECONDS = List.of(0, 0, 0, 1, 12, 30, 600, 600);

  private final RandomGenerator random;
  private final LongSupplier clock;
  private long values;

  RequestChooser(RandomGenerator random, LongSupplier clock) {
    this.random = random;
    this.clock = clock;
  }

  Family limits(String family) {
    return Family.named(family)
        .withMaxVersions(oneOf(List.of(1, 1, 2, 3, 5)))
        .withMaxAge(Duration.ofSeconds(oneOf(AGES_IN_SECONDS)));
  }

  DrawnChange change(OwnedRow row) {
    if (row.profile == OwnedRow.Profile.MANY_COLUMNS
        && row.expected.width() < WIDE_COLUMNS
        && oneIn(4)) {
      return widening();
    }
    var parts = new ArrayList<Part>();
    for (int left = oneIn(2) ? 1 : 1 + random.nextInt(MOST_PARTS); left > 0; left--) {
      parts.add(part(row, left == 1));
    }
    return new DrawnChange(parts, oneIn(6) ? condition(row) : null);
  }

  /** Sets the first and the last column of every family, and so touches any piece of a row. */
  DrawnChange changeAtBothEnds() {
    return new DrawnChange(
        Columns.FAMILIES.stream()
            .flatMap(
                family ->
                    Stream.of(Columns.QUALIFIERS.getFirst(), Columns.QUALIFIERS.getLast())
                        .<Part>map(qualifier -> set(new Columns.Name(family, qualifier), 0)))
            .toList(),
        null);
  }

  DrawnSelection selection(OwnedRow row) {
    if (oneIn(2)) {
      return DrawnSelection.EVERYTHING;
    }
    int versions = oneOf(List.of(1, 1, 2, 100));
    Interval times = oneIn(3) ? timestamps(row) : DrawnSelection.ANY_TIME;
    List<Columns.Name> columns = List.of(column(row), column(row), counter());
    return switch (random.nextInt(5)) {
      case 0 -> new DrawnSelection(List.of(), List.of(), versions, times, 0);
      case 1 -> new DrawnSelection(List.of(), columns, versions, times, 0);
      case 2 -> new DrawnSelection(List.of(family()), columns, versions, times, 0);
      case 3 -> new DrawnSelection(List.of(family()), List.of(), versions, times, 0);
      default ->
          new DrawnSelection(
              List.of(family()), List.of(), versions, times, oneOf(List.of(1, 2, 1_400)));
    };
  }

  String family() {
    return oneOf(Columns.FAMILIES);
  }

  boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  DrawnChange widening() {
    String family = family();
    return new DrawnChange(
        IntStream.range(0, WIDE_COLUMNS)
            .<Part>mapToObj(index -> set(wideColumn(family, index), WIDE_VALUE_BYTES))
            .toList(),
        null);
  }

  /**
   * Wide deletes are rare, so that versions pile up in between, and lie in several files. A change
   * has at most one large value, which is all that the smallest heaps take.
   */
  private Part part(OwnedRow row, boolean last) {
    int percent = random.nextInt(100);
    boolean large = row.profile == OwnedRow.Profile.LARGE_VALUES;
    if (percent < 1) {
      return new DrawnChange.ClearRow();
    } else if (percent < (large ? 12 : 3)) {
      return new DrawnChange.ClearFamily(family());
    } else if (percent < (large ? 45 : 10)) {
      return new DrawnChange.ClearColumn(oneIn(5) ? counter() : column(row));
    } else if (percent < 20) {
      return new DrawnChange.Add(counter(), random.nextLong());
    }
    Columns.Name column = column(row);
    int bytes =
        large && last && oneIn(2)
            ? oneOf(List.of(70_000, 600_000, ModelValues.LARGEST_BYTES))
            : random.nextInt(200);
    if (oneIn(2)) {
      return set(column, bytes);
    }
    ByteString value = oneIn(20) ? ByteString.EMPTY : ModelValues.of(++values, bytes);
    return new DrawnChange.Set(column, OptionalLong.of(timestamp(row, column)), value);
  }

  private Part set(Columns.Name column, int bytes) {
    return new DrawnChange.Set(column, OptionalLong.empty(), ModelValues.of(++values, bytes));
  }

  private long timestamp(OwnedRow row, Columns.Name column) {
    List<ExpectedVersion> known =
        row.expected.versionsOf(column).stream().filter(it -> it.timestamp.isExact()).toList();
    long now = clock.getAsLong();
    return switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> known.isEmpty() ? now - SECOND : oneOf(known).timestamp.from();
      case 4, 5 -> random.nextInt(4);
      case 6 -> now - random.nextLong(1_200 * SECOND);
      case 7 -> oneIn(8) ? Long.MAX_VALUE : now + random.nextLong(3_600 * SECOND);
      default -> now + random.nextLong(-40 * SECOND, 5 * SECOND);
    };
  }

  private Interval timestamps(OwnedRow row) {
    Columns.Name column = column(row);
    long one = Math.min(timestamp(row, column), Long.MAX_VALUE - 1);
    long other = Math.min(timestamp(row, column), Long.MAX_VALUE - 1);
    return new Interval(Math.min(one, other), Math.max(one, other));
  }

  private DrawnChange.OnlyIf condition(OwnedRow row) {
    Columns.Name column = column(row);
    List<ExpectedVersion> versions = row.expected.versionsOf(column);
    return new DrawnChange.OnlyIf(
        column, versions.isEmpty() || oneIn(4) ? null : oneOf(versions).value);
  }

  private Columns.Name column(OwnedRow row) {
    return row.profile == OwnedRow.Profile.MANY_COLUMNS && oneIn(2)
        ? wideColumn(family(), random.nextInt(WIDE_COLUMNS))
        : new Columns.Name(family(), oneOf(Columns.QUALIFIERS));
  }

  private Columns.Name counter() {
    return new Columns.Name(family(), Columns.COUNTER);
  }

  private static Columns.Name wideColumn(String family, int index) {
    return new Columns.Name(family, "w" + index);
  }
}
