package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ListBackupsRequest;
import com.google.cloud.bigtable.admin.v2.models.Backup;
import com.google.cloud.bigtable.admin.v2.models.CreateBackupRequest;
import com.google.cloud.bigtable.admin.v2.models.GCRules;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import com.google.cloud.bigtable.admin.v2.models.RestoreTableRequest;
import com.google.cloud.bigtable.admin.v2.models.UpdateBackupRequest;
import com.google.cloud.bigtable.data.v2.models.Query;
import io.grpc.Status;
import io.refloat.client.OperationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

  @Test
  void aRestoredTableHasEveryCellOfTheBackupAndNoRuleForGarbage() throws Exception {
    var rules = GCRules.GCRULES;
    var rule = rules.union().rule(rules.maxVersions(1)).rule(rules.maxAge(1, TimeUnit.HOURS));
    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).addFamily("h", rule));
    write("a", set("h", "q", Instant.now().toEpochMilli() * 1_000, "v"));
    cluster.admin.createBackup(request(NEXT_WEEK));
    cluster.admin.deleteTable(name);

    var restored = cluster.admin.restoreTable(RestoreTableRequest.of("c", name).setTableId(name));

    assertThat(restored.getTable().getColumnFamilies())
        .hasSize(3)
        .allMatch(it -> it.getGCRule().toProto().getSerializedSize() == 0);
    assertThat(read("a")).hasSize(1);
    assertThat(cluster.direct.admin().operations(false))
        .filteredOn(it -> it.getDescription().contains(name))
        .last()
        .as("the one operation of a restore, which a crash of the gateway cannot cut in two")
        .matches(it -> it.getKind().equals("clone_table"));
  }

  @Test
  void theNewestIsListedFirstOnPagesOfAnySize() {
    for (String day : List.of("-day2", "-day1", "-day3")) {
      cluster.admin.createBackup(
          CreateBackupRequest.of("c", name + day).setSourceTableId(name).setExpireTime(NEXT_WEEK));
    }
    var stub = BigtableTableAdminGrpc.newBlockingStub(cluster.channel());
    String parent = GatewayCluster.resource(name).replace("tables/" + name, "clusters/c");
    var request = ListBackupsRequest.newBuilder().setParent(parent).setPageSize(1);
    var listed = new ArrayList<String>();
    do {
      var page = stub.listBackups(request.build());
      page.getBackupsList()
          .forEach(it -> listed.add(it.getName().replace(parent + "/backups/" + name, "")));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());

    assertThat(listed)
        .filteredOn(it -> it.startsWith("-day"))
        .containsExactly("-day3", "-day1", "-day2");
  }

  @Test
  void aBackupThatMustWaitIsAnsweredAsUnfinishedAndCanBePolled() throws Exception {
    long hold = cluster.direct.admin().submit(OperationRequest.holdTable(name));
    var backup =
        cluster
            .adminStub()
            .createBackupOperationCallable()
            .futureCall(request(NEXT_WEEK).toProto("p", "i"));

    try {
      assertThat(backup.getInitialFuture().get(30, TimeUnit.SECONDS).isDone()).isFalse();
    } finally {
      cluster.direct.admin().cancel(hold);
    }

    assertThat(Backup.fromProto(backup.get())).isEqualTo(cluster.admin.getBackup("c", name));
  }

  @Test
  void oneThatWaitsIsShownAsBeingCreated() throws Exception {
    long hold = cluster.direct.admin().submit(OperationRequest.holdTable(name));
    var backup =
        cluster
            .adminStub()
            .createBackupOperationCallable()
            .futureCall(request(NEXT_WEEK).toProto("p", "i"));

    try {
      backup.getInitialFuture().get(30, TimeUnit.SECONDS);
      Backup waiting = cluster.admin.getBackup("c", name);

      assertThat(waiting.getState()).isEqualTo(Backup.State.CREATING);
      assertThat(waiting.getSourceTableId()).isEqualTo(name);
      assertThat(cluster.admin.listBackups("c")).containsOnlyOnce(name);
      assertFails(
          Status.Code.FAILED_PRECONDITION, name, () -> cluster.admin.deleteBackup("c", name));
    } finally {
      cluster.direct.admin().cancel(hold);
    }
  }

  @Test
  void oneThatIsThenRolledBackEndsWithAnError() throws Exception {
    long hold = cluster.direct.admin().submit(OperationRequest.holdTable(name));
    var backup =
        cluster
            .adminStub()
            .createBackupOperationCallable()
            .futureCall(request(NEXT_WEEK).toProto("p", "i"));

    try {
      String operation = backup.getInitialFuture().get(30, TimeUnit.SECONDS).getName();
      cluster.direct.admin().cancel(Long.parseLong(operation.replaceFirst(".*/", "")));
    } finally {
      cluster.direct.admin().cancel(hold);
    }

    assertThatThrownBy(backup::get).hasMessageContaining("rolled back");
  }

  private CreateBackupRequest request(Instant expiry) {
    return CreateBackupRequest.of("c", name).setSourceTableId(name).setExpireTime(expiry);
  }
}
