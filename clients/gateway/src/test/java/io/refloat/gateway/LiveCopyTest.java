package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests examples/FromHBase.java, which is here since no other module has HBase's library. */
class LiveCopyTest extends BigtableTestCase {
  @Test
  void aCorrectionAndADeleteThatComeAfterHBaseWasReadOutlastTheCopy(@TempDir Path sources)
      throws Exception {
    copy(sources, "");

    assertThat(rows()).containsExactly("corrected=new", "untouched=old");
  }

  @Test
  void theNextCopyTakesBackWhatAKilledOneHasLeftAndNothingElse(
      @TempDir Path first, @TempDir Path second) throws Exception {
    Table table = cluster.direct.table(name);
    table.write(RowChange.of("only here").put("f", "q", "v"));
    copy(first, "killed");

    copy(second, "again");

    assertThat(rows()).containsExactly("corrected=new", "only here=v", "untouched=old");
    assertThat(cluster.direct.admin().tables()).noneMatch(it -> it.name().startsWith("from-hbase"));
  }

  @Test
  void itPutsNoOutdatedValueIntoATableThatWasEmptiedSince(@TempDir Path first, @TempDir Path second)
      throws Exception {
    copy(first, "killed");
    cluster.direct.admin().run(OperationRequest.truncateTable(name));

    copy(second, "again");

    assertThat(rows()).containsExactly("corrected=new", "untouched=old");
  }

  @Test
  void itGoesOnWithNotesFromBeforeAFamilyWasAdded(@TempDir Path sources) throws Exception {
    Admin admin = cluster.direct.admin();
    var before = List.of(new Family("other", Integer.MAX_VALUE, Duration.ZERO));
    String notes = "from-hbase-" + admin.table(name).id();
    admin.run(OperationRequest.createTable(notes, before, List.of()));

    copy(sources, "again");

    assertThat(rows()).containsExactly("corrected=new", "untouched=old");
  }

  private void copy(Path sources, String mode) throws Exception {
    String coordinator = cluster.local.layout().coordinators().getFirst().toString();
    try (var copy = ForeignClient.liveCopy(sources, coordinator, name, mode)) {
      copy.awaitSuccess();
    }
  }

  private List<String> rows() {
    return cluster.direct.table(name).scan(Scan.all()).stream()
        .map(it -> it.key().toStringUtf8() + "=" + it.cells().getFirst().value().toStringUtf8())
        .toList();
  }
}
