package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.cloud.bigtable.data.v2.models.KeyOffset;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.Range.ByteStringRange;
import com.google.cloud.bigtable.data.v2.models.RowCell;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads with Google's Java client. */
class ReadRowsTest extends BigtableTestCase {
  private List<String> keys(Query query) {
    return data.readRows(query).stream().map(row -> row.getKey().toStringUtf8()).toList();
  }

  private List<String> filtered(Filter filter) {
    return cellsOf(data.readRow(table, "r", filter));
  }

  private void fill(Iterable<String> keys) {
    BulkMutation bulk = BulkMutation.create(table);
    keys.forEach(key -> bulk.add(key, set("f", "q", 1000, key)));
    data.bulkMutateRows(bulk);
  }

  @Test
  void anySetOfKeysAndRangesGivesEachRowOnceAndInOrder() {
    var random = new Random(1);
    var stored = new TreeSet<String>();
    IntStream.range(0, 400).forEach(_ -> stored.add(word(random)));
    fill(stored);

    for (int round = 0; round < 150; round++) {
      Query query = Query.create(table);
      var expected = new TreeSet<String>();
      for (int part = random.nextInt(1, round % 10 == 0 ? 80 : 5); part > 0; part--) {
        expected.addAll(addPart(query, stored, random));
      }
      int limit = random.nextBoolean() ? random.nextInt(1, 30) : 10_000;
      if (random.nextInt(3) == 0) {
        query.filter(FILTERS.value().regex(".*[aeiou]"));
        expected.removeIf(key -> !key.matches(".*[aeiou]"));
      }
      assertThat(keys(query.limit(limit)))
          .as("%s", query)
          .isEqualTo(expected.stream().limit(limit).toList());
    }
  }

  private static NavigableSet<String> addPart(
      Query query, NavigableSet<String> stored, Random random) {
    String from = word(random);
    if (random.nextBoolean()) {
      query.rowKey(from);
      return stored.subSet(from, true, from, true);
    }
    String to = random.nextBoolean() ? from + word(random) : (char) (from.charAt(0) + 1) + from;
    boolean withFrom = random.nextBoolean();
    boolean withTo = random.nextBoolean();
    var range = ByteStringRange.unbounded();
    range = withFrom ? range.startClosed(from) : range.startOpen(from);
    if (random.nextInt(20) == 0) {
      query.range(range);
      return stored.tailSet(from, withFrom);
    }
    query.range(withTo ? range.endClosed(to) : range.endOpen(to));
    return stored.subSet(from, withFrom, to, withTo);
  }

  private static String word(Random random) {
    return random
        .ints(random.nextInt(1, 3), 'a', 'z')
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  @Test
  void eachFilterDoesWhatItsDefinitionSays() {
    write(
        "r",
        set("g", "a", 1000, "x")
            .setCell("f", "a", 1000, "old")
            .setCell("f", "a", 2000, "new")
            .setCell("f", "b", 3000, "y"));
    String fa2 = "f:a@2000=new";
    String fa1 = "f:a@1000=old";
    String fb = "f:b@3000=y";
    String ga = "g:a@1000=x";

    assertThat(filtered(FILTERS.pass())).containsExactly(fa2, fa1, fb, ga);
    assertThat(filtered(FILTERS.block())).isEmpty();
    assertThat(filtered(FILTERS.key().regex("r."))).isEmpty();
    assertThat(filtered(FILTERS.key().regex("[q-s]"))).hasSize(4);
    assertThat(filtered(FILTERS.family().exactMatch("g"))).containsExactly(ga);
    assertThat(filtered(FILTERS.family().regex("absent.*"))).isEmpty();
    assertThat(filtered(FILTERS.family().regex("g|absent"))).containsExactly(ga);
    assertThat(filtered(FILTERS.qualifier().exactMatch("a"))).containsExactly(fa2, fa1, ga);
    assertThat(filtered(FILTERS.qualifier().rangeWithinFamily("f").startOpen("a").endClosed("b")))
        .containsExactly(fb);
    assertThat(filtered(FILTERS.timestamp().range().of(2000L, 3000L))).containsExactly(fa2);
    assertThat(filtered(FILTERS.timestamp().range().startClosed(3000L))).containsExactly(fb);
    assertThat(filtered(FILTERS.value().regex("\\C{3}"))).containsExactly(fa2, fa1);
    assertThat(filtered(FILTERS.value().range().startOpen("new").endOpen("y")))
        .containsExactly(fa1, ga);
    assertThat(filtered(FILTERS.offset().cellsPerRow(3))).containsExactly(ga);
    assertThat(filtered(FILTERS.limit().cellsPerRow(1))).containsExactly(fa2);
    assertThat(filtered(FILTERS.limit().cellsPerColumn(1))).containsExactly(fa2, fb, ga);
    assertThat(
            filtered(
                FILTERS
                    .chain()
                    .filter(FILTERS.value().exactMatch("old"))
                    .filter(FILTERS.limit().cellsPerColumn(1))
                    .filter(FILTERS.value().strip())
                    .filter(FILTERS.label("l"))))
        .containsExactly("f:a@1000=[l]");
    assertThat(
            filtered(
                FILTERS
                    .interleave()
                    .filter(FILTERS.family().exactMatch("g"))
                    .filter(FILTERS.timestamp().exact(1000L))))
        .containsExactly(fa1, ga, ga);
    assertThat(
            filtered(
                FILTERS
                    .condition(FILTERS.value().exactMatch("y"))
                    .then(FILTERS.family().exactMatch("g"))))
        .containsExactly(ga);
    assertThat(filtered(FILTERS.condition(FILTERS.value().exactMatch("z")).then(FILTERS.pass())))
        .isEmpty();
    assertThat(
            filtered(
                FILTERS
                    .chain()
                    .filter(FILTERS.family().exactMatch("g"))
                    .filter(FILTERS.sink())
                    .filter(FILTERS.block())))
        .containsExactly(ga);
  }

  @Test
  void aFilterFindsFewRowsAmongManyPagesAndASampleIsAPartOfThem() {
    fill(IntStream.range(0, 25_000).mapToObj("a%05d"::formatted).toList());

    assertThat(keys(Query.create(table).filter(FILTERS.value().regex("a.4999")).limit(2)))
        .containsExactly("a04999", "a14999");
    assertThat(keys(Query.create(table).filter(FILTERS.value().regex("a24999|b"))))
        .containsExactly("a24999");
    assertThat(keys(Query.create(table).filter(FILTERS.key().sample(0.5))))
        .hasSizeBetween(10_000, 15_000);
  }

  @Test
  void largeValuesAndWideRowsComeBackWhole() {
    var random = new Random(2);
    var large = new byte[3 << 20];
    random.nextBytes(large);
    Mutation wide =
        Mutation.create().setCell("f", bytes("large"), 1000, ByteString.copyFrom(large));
    IntStream.range(0, 30_000).forEach(i -> wide.setCell("g", "%05d".formatted(i), 1000, "v" + i));
    write("r", wide.setCell("f", "", 0, ""));

    for (Query query : List.of(Query.create(table), Query.create(table).rowKey("r"))) {
      List<RowCell> cells = data.readRowsCallable().all().call(query).getFirst().getCells();
      assertThat(cells).hasSize(30_002);
      assertThat(cells.get(0).getValue()).isEmpty();
      assertThat(cells.get(1).getValue().toByteArray()).isEqualTo(large);
      assertThat(cells.getLast().getValue()).isEqualTo(bytes("v29999"));
    }
  }

  @Test
  void aColumnThatTakesSeveralRepliesComesBackWithEachVersionOnce() {
    for (int version = 1; version <= 6; version++) {
      write("r", set("f", "q", version * 1000L, String.valueOf(version).repeat(600_000)));
    }
    write("r", set("f", "z", 9000, "9"));

    for (Query query : List.of(Query.create(table), Query.create(table).rowKey("r"))) {
      assertThat(versionsOf(query)).isEqualTo("6543219");
      assertThat(versionsOf(query.filter(FILTERS.limit().cellsPerColumn(5)))).isEqualTo("654329");
      assertThat(versionsOf(query.filter(FILTERS.limit().cellsPerRow(3)))).isEqualTo("654");
    }
  }

  private String versionsOf(Query query) {
    return data.readRowsCallable().all().call(query).stream()
        .flatMap(row -> row.getCells().stream())
        .map(cell -> cell.getValue().substring(0, 1).toStringUtf8())
        .reduce("", String::concat);
  }

  @Test
  void aDotMatchesNoNewline() {
    var bulk = BulkMutation.create(table).add("r", set("f", "q", 1000, "a\nc"));
    data.bulkMutateRows(bulk.add("r", set("f", "s", 1000, "abc")));

    assertThat(filtered(FILTERS.value().regex("a.c"))).containsExactly("f:s@1000=abc");
    assertThat(filtered(FILTERS.value().regex("a\\Cc"))).hasSize(2);
  }

  @Test
  void samplesAreTheEndsOfTheShards() {
    List<KeyOffset> samples = data.sampleRowKeys(table);

    assertThat(samples).extracting(KeyOffset::getKey).containsExactly(bytes("m"), bytes(""));
    assertThat(samples).extracting(KeyOffset::getOffsetBytes).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aMissingTableIsNotFoundAndABadFilterIsInvalid() {
    assertFails(Status.Code.NOT_FOUND, "absent", () -> data.readRow(TableId.of("absent"), "r"));
    assertFails(Status.Code.NOT_FOUND, "absent", () -> data.sampleRowKeys(TableId.of("absent")));
    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "regular expression",
        () -> filtered(FILTERS.value().regex("(")));
    assertFails(Status.Code.INVALID_ARGUMENT, "label", () -> filtered(FILTERS.label("Capital")));
  }

  @Test
  void aFamilyThatTheTableLacksIsNotFoundWhereverAFilterNamesIt() {
    Filter named = FILTERS.family().exactMatch("absent");
    for (Filter filter :
        List.of(
            named,
            FILTERS.qualifier().rangeWithinFamily("absent"),
            FILTERS.interleave().filter(FILTERS.pass()).filter(named),
            FILTERS.condition(named).otherwise(FILTERS.pass()))) {
      assertFails(Status.Code.NOT_FOUND, "'absent'", () -> data.readRow(table, "none", filter));
      assertFails(
          Status.Code.NOT_FOUND,
          "'absent'",
          () -> data.readRowsCallable().all().call(Query.create(table).filter(filter)));
    }
  }
}
