package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.data.v2.models.Query;
import io.refloat.client.Scan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Across the table's two shards, which meet at m. The row n takes several replies. */
class ReverseScanTest extends BigtableTestCase {
  ReverseScanTest() {
    List.of("a", "b", "l", "m", "z").forEach(row -> write(row, set("f", "q", 0, row)));
    List.of("1", "2", "3", "4").forEach(it -> write("n", set("g", it, 0, it.repeat(700_000))));
  }

  private List<String> keys(Query query) {
    return data.readRowsCallable().all().call(query.reversed(true)).stream()
        .map(row -> row.getKey().toStringUtf8())
        .toList();
  }

  @Test
  void rowsComeFromTheHighestDown() {
    assertThat(keys(Query.create(table))).containsExactly("z", "n", "m", "l", "b", "a");
    assertThat(keys(Query.create(table).range("b", "m"))).containsExactly("l", "b");
    assertThat(keys(Query.create(table).range("m", "z"))).containsExactly("n", "m");
    assertThat(keys(Query.create(table).rowKey("a").range("l", "n").rowKey("z").limit(3)))
        .containsExactly("z", "m", "l");
    assertThat(keys(Query.create(table).filter(FILTERS.value().regex("[ab]")).limit(1)))
        .containsExactly("b");
    assertThat(
            keys(
                Query.create(table)
                    .range("a", "n")
                    .range("x", "zz")
                    .filter(FILTERS.family().exactMatch("g"))))
        .isEmpty();
  }

  @Test
  void eachRowIsAsAForwardScanGivesIt() {
    var own = cluster.direct.table(name);

    assertThat(own.scan(Scan.all().inReverse()).stream().toList())
        .isEqualTo(own.scan(Scan.all()).stream().toList().reversed());
    assertThat(
            own.scan(Scan.all().inReverse().inPieces()).stream()
                .mapToInt(row -> row.cells().size())
                .sum())
        .isEqualTo(9);
  }
}
