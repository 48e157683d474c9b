package io.refloat.server.tenants;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.tenants.SpaceLimit;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullTablesTest {
  @Test
  void aTableIsFullIfAnyLimitThatCoversItIsReached() {
    var full =
        new FullTables(
            List.of(
                limit("a.b*").addFullTables(1).build(),
                limit("a.*").addFullTables(1).build(),
                limit("a.roomy").build(),
                limit("b").setInSnapshots(10).build(),
                limit("c*").setInSnapshots(9).build()));

    assertThat(List.of("a", "a.", "a.a", "a.b1", "a.c", "a.roomy", "ab", "b", "b1", "c"))
        .filteredOn(table -> full.refusalOf(table) != null)
        .containsExactly("a.", "a.a", "a.b1", "a.c", "a.roomy", "b");
  }

  private static SpaceLimit.Builder limit(String table) {
    return SpaceLimit.newBuilder().setTable(table).setBytes(10);
  }
}
