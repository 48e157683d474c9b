package io.refloat.gateway;

import static com.google.cloud.bigtable.admin.v2.models.GCRules.GCRULES;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.models.ColumnFamily;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.GCRules.GCRule;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import io.grpc.Status;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Tables and families, with Google's Java client. */
class TableAdminTest extends BigtableTestCase {
  private static final GCRule TWO = GCRULES.maxVersions(2);
  private static final GCRule WEEK = GCRULES.maxAge(7, DAYS);

  private final BigtableTableAdminClient admin = cluster.admin;

  private Map<String, GCRule> rules() {
    return admin.getTable(name).getColumnFamilies().stream()
        .collect(toMap(ColumnFamily::getId, ColumnFamily::getGCRule));
  }

  private ModifyColumnFamiliesRequest modify() {
    return ModifyColumnFamiliesRequest.of(name);
  }

  @Test
  void aTableMayHaveNoFamilyAndStartsEmptyUnderAnOldName() {
    write("r", set("f", "q", 0, "v"));
    assertFails(
        Status.Code.ALREADY_EXISTS, name, () -> admin.createTable(CreateTableRequest.of(name)));

    admin.deleteTable(name);
    assertThat(admin.exists(name)).isFalse();
    assertFails(Status.Code.NOT_FOUND, name, () -> admin.deleteTable(name));

    admin.createTable(CreateTableRequest.of(name).addSplit(bytes("z")).addSplit(bytes("b")));
    assertThat(rules()).isEmpty();
    assertThat(read("r")).isEmpty();
    assertThat(cluster.direct.admin().table(name).shards()).isEqualTo(3);
    admin.modifyFamilies(modify().addFamily("f"));
    write("s", set("f", "q", 0, "v"));
    assertThat(read("r")).isEmpty();
    assertThat(admin.modifyFamilies(modify().dropFamily("f")).getColumnFamilies()).isEmpty();
    assertThat(read("s")).isEmpty();
  }

  @Test
  void queuedModificationsAreJudgedByTheFamiliesThatTheyFindAtTheirTurn() {
    Admin direct = cluster.direct.admin();
    long hold = direct.submit(OperationRequest.holdTable(name));
    var _ = queue(modify().dropFamily("f"), hold, 1);
    Future<?> update = queue(modify().updateFamily("f", TWO), hold, 2);
    var _ = queue(modify().addFamily("h", WEEK), hold, 3);
    Future<?> second = queue(modify().addFamily("h", TWO), hold, 4);
    direct.cancel(hold);

    assertFails(Status.Code.ABORTED, "has no family 'f'", update::get);
    assertFails(Status.Code.ABORTED, "has a family 'h' already", second::get);
    assertThat(rules()).isEqualTo(Map.of("g", GCRULES.defaultRule(), "h", WEEK));
  }

  /** Returns once the request is at this place in the queue behind the hold. */
  private Future<?> queue(ModifyColumnFamiliesRequest request, long hold, int place) {
    Future<?> reply = admin.modifyFamiliesAsync(request);
    while (!reply.isDone()
        && cluster.direct.admin().operationsAfter(hold, true).stream()
                .filter(operation -> operation.getDescription().startsWith("alter " + name + ":"))
                .count()
            < place) {
      Thread.onSpinWait();
    }
    return reply;
  }

  @Test
  void rulesComeBackAsGivenAndHideWhatTheyShould() {
    GCRule both = GCRULES.union().rule(TWO).rule(WEEK);
    admin.modifyFamilies(
        modify()
            .updateFamily("f", TWO)
            .updateFamily("g", WEEK)
            .addFamily("h", both)
            .addFamily("all"));

    assertThat(rules())
        .isEqualTo(Map.of("f", TWO, "g", WEEK, "h", both, "all", GCRULES.defaultRule()));
    write("r", set("f", "q", 1000, "1").setCell("f", "q", 2000, "2").setCell("f", "q", 3000, "3"));
    write("r", set("g", "q", 1000, "ancient"));
    assertThat(read("r")).containsExactly("f:q@3000=3", "f:q@2000=2");
  }

  @Test
  void aRuleIsTakenIfTwoLimitsCanSayTheSame() {
    GCRule nested =
        GCRULES
            .union()
            .rule(GCRULES.maxVersions(5))
            .rule(GCRULES.intersection().rule(GCRULES.maxVersions(1)).rule(TWO));
    admin.modifyFamilies(modify().updateFamily("f", nested));
    assertThat(rules()).containsEntry("f", TWO);

    GCRule atLeastTwo = GCRULES.intersection().rule(TWO).rule(WEEK);
    assertFails(
        Status.Code.UNIMPLEMENTED,
        "intersection",
        () -> admin.modifyFamilies(modify().updateFamily("f", atLeastTwo)));
  }

  @Test
  void aModificationThatFailsTakesTheOthersWithIt() {
    Map<String, GCRule> before = rules();

    assertFails(
        Status.Code.ALREADY_EXISTS,
        "'f'",
        () -> admin.modifyFamilies(modify().dropFamily("g").addFamily("f")));
    assertFails(
        Status.Code.NOT_FOUND,
        "'x'",
        () -> admin.modifyFamilies(modify().dropFamily("g").updateFamily("x", TWO)));
    assertFails(
        Status.Code.UNIMPLEMENTED,
        "again",
        () -> admin.modifyFamilies(modify().dropFamily("g").addFamily("g")));
    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "family name",
        () -> admin.modifyFamilies(modify().dropFamily("g").addFamily("a b")));
    assertThat(rules()).isEqualTo(before);
  }

  @Test
  void tablesAreListedInPages() {
    admin.createTable(CreateTableRequest.of(name + "-next"));
    var stub = BigtableTableAdminGrpc.newBlockingStub(cluster.channel());
    var request = ListTablesRequest.newBuilder().setParent(GatewayCluster.INSTANCE).setPageSize(1);
    var listed = new ArrayList<String>();
    do {
      var page = stub.listTables(request.build());
      assertThat(page.getTablesList()).hasSize(1);
      listed.add(page.getTables(0).getName());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());

    assertThat(admin.listTables()).contains(name, name + "-next");
    assertThat(listed)
        .isEqualTo(admin.listTables().stream().map(GatewayCluster::resource).toList());
  }

  @Test
  void aFamilysNameMayBeginWithADashOrADot() {
    cluster.admin.modifyFamilies(
        ModifyColumnFamiliesRequest.of(name).addFamily("-a").addFamily(".."));
    write("r", set("-a", "q", 0, "1").setCell("..", "q", 0, "2"));
    assertThat(read("r")).containsExactly("-a:q@0=1", "..:q@0=2");

    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).dropFamily("-a"));
    assertThat(read("r")).containsExactly("..:q@0=2");
  }
}
