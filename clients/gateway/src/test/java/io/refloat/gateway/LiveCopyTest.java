package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests examples/FromHBase.java, which is here since no other module has HBase's library. */
class LiveCopyTest extends BigtableTestCase {
  @Test
  void aCorrectionAndADeleteThatComeAfterHBaseWasReadOutlastTheCopy(@TempDir Path sources)
      throws Exception {
    String coordinator = cluster.local.layout().coordinators().getFirst().toString();
    try (var copy = ForeignClient.liveCopy(sources, coordinator, name)) {
      copy.awaitSuccess();
    }

    assertThat(cluster.direct.table(name).scan(Scan.all()).stream())
        .map(it -> it.key().toStringUtf8() + "=" + it.cells().getFirst().value().toStringUtf8())
        .containsExactly("corrected=new", "untouched=old");
  }

  @Test
  void theNextCopyTakesBackWhatAKilledOneHasLeftAndNothingElse(
      @TempDir Path first, @TempDir Path second) throws Exception {
    String coordinator = cluster.local.layout().coordinators().getFirst().toString();
    Table table = cluster.direct.table(name);
    table.write(RowChange.of("only here").put("f", "q", "v"));
    try (var copy = ForeignClient.liveCopy(first, coordinator, name, "killed")) {
      copy.awaitSuccess();
    }

    try (var copy = ForeignClient.liveCopy(second, coordinator, name, "again")) {
      copy.awaitSuccess();
    }

    assertThat(table.scan(Scan.all()).stream())
        .map(it -> it.key().toStringUtf8() + "=" + it.cells().getFirst().value().toStringUtf8())
        .containsExactly("corrected=new", "only here=v", "untouched=old");
    assertThat(cluster.direct.admin().tables()).noneMatch(it -> it.name().startsWith("from-hbase"));
  }
}
