package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.admin.v2.models.Backup;
import com.google.cloud.bigtable.admin.v2.models.CreateBackupRequest;
import com.google.cloud.bigtable.admin.v2.models.RestoreTableRequest;
import com.google.cloud.bigtable.admin.v2.models.UpdateBackupRequest;
import com.google.cloud.bigtable.data.v2.models.Query;
import io.grpc.Status;
import org.junit.jupiter.api.Test;
import org.threeten.bp.Instant;

class BackupsTest extends BigtableTestCase {
  private static final Instant NEXT_WEEK =
      Instant.ofEpochSecond(Instant.now().getEpochSecond() + 7 * 86_400);

  @Test
  void aBackupOutlivesItsTableAndIsRestored() throws Exception {
    write("a", set("f", "q", 0, "v"));
    Backup made = cluster.admin.createBackup(request(NEXT_WEEK));
    write("b", set("f", "q", 0, "v"));
    cluster.admin.deleteTable(name);

    assertThat(made.getState()).isEqualTo(Backup.State.READY);
    assertThat(made.getSourceTableId()).isEqualTo(name);
    assertThat(made.getExpireTime()).isEqualTo(NEXT_WEEK);
    assertThat(made.getSizeBytes()).isPositive();
    assertThat(cluster.admin.getBackup("c", name)).isEqualTo(made);
    assertThat(cluster.admin.listBackups("-"))
        .contains(name)
        .noneMatch(it -> it.startsWith("undo-"));

    var restored = cluster.admin.restoreTable(RestoreTableRequest.of("c", name).setTableId(name));
    cluster.admin.deleteBackup("c", name);

    assertThat(restored.getTable().getColumnFamilies())
        .isEqualTo(cluster.admin.getTable(name).getColumnFamilies());
    assertThat(data.readRows(Query.create(table)).stream())
        .extracting(row -> row.getKey().toStringUtf8())
        .containsExactly("a");
    assertFails(Status.Code.NOT_FOUND, name, () -> cluster.admin.getBackup("c", name));
  }

  @Test
  void mistakesAreRefusedAndTheExpiryCanBeMoved() {
    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "expire_time",
        () -> cluster.admin.createBackup(request(Instant.ofEpochSecond(9))));
    cluster.admin.createBackup(request(NEXT_WEEK));
    assertFails(
        Status.Code.ALREADY_EXISTS, name, () -> cluster.admin.createBackup(request(NEXT_WEEK)));
    assertFails(
        Status.Code.ALREADY_EXISTS,
        name,
        () -> cluster.admin.restoreTable(RestoreTableRequest.of("c", name).setTableId(name)));

    Instant later = NEXT_WEEK.plusSeconds(60);
    assertThat(
            cluster
                .admin
                .updateBackup(UpdateBackupRequest.of("c", name).setExpireTime(later))
                .getExpireTime())
        .isEqualTo(later);
  }

  private CreateBackupRequest request(Instant expiry) {
    return CreateBackupRequest.of("c", name).setSourceTableId(name).setExpireTime(expiry);
  }
}
