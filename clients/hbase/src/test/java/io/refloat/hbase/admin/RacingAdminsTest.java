package io.refloat.hbase.admin;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.G;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.hbase.HBaseApiCluster;
import io.refloat.hbase.RefloatConnection;
import io.refloat.knownbug.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.InvalidFamilyOperationException;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotDisabledException;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.MergeRegionException;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Admins' calls queue behind a hold on their table, so that each finds it as it was before all. */
class RacingAdminsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final HBaseApiCluster cluster = HBaseApiCluster.shared();
  private final RefloatClient direct = cluster.connectNatively();
  private final Admin admin = cluster.connection.getAdmin();
  private final Table table = cluster.newTable(1, toBytes("g"), toBytes("m"), toBytes("t"));
  private final TableName name = table.getName();
  private long hold;

  RacingAdminsTest() throws IOException {
    table.put(new Put(Q).addColumn(F, Q, Q));
  }

  @AfterEach
  void close() {
    direct.close();
  }

  @Test
  void aTableThatHasJustBeenEnabledIsNotTruncatedDeletedOrRestored() throws Exception {
    admin.snapshot(name + "-earlier", name);
    table.put(new Put(G).addColumn(F, Q, Q));
    admin.disableTable(name);
    hold();
    Future<?> enabling = queued(() -> admin.enableTableAsync(name));
    Future<?> truncation = queued(() -> admin.truncateTableAsync(name, true));
    Future<?> restore = queued(() -> cluster.async.getAdmin().restoreSnapshot(name + "-earlier"));
    Future<?> deletion = queued(() -> admin.deleteTableAsync(name));
    Future<?> again = queued(() -> admin.enableTableAsync(name));
    release();

    enabling.get();
    assertThatThrownBy(truncation::get).hasCauseInstanceOf(TableNotDisabledException.class);
    assertThatThrownBy(restore::get).hasCauseInstanceOf(TableNotDisabledException.class);
    assertThatThrownBy(deletion::get).hasCauseInstanceOf(TableNotDisabledException.class);
    assertThatThrownBy(again::get).hasCauseInstanceOf(TableNotDisabledException.class);
    assertThat(table.exists(new Get(G))).isTrue();
  }

  @Test
  void aTruncationWhoseCallerHasLeftEnablesItsTable() throws Exception {
    admin.disableTable(name);
    hold();
    try (Connection leaving = new RefloatConnection(cluster.settings())) {
      var unused = queued(() -> leaving.getAdmin().truncateTableAsync(name, true));
    }
    release();
    direct.admin().run(OperationRequest.flushTable(name.getNameAsString()));

    assertThat(admin.isTableEnabled(name)).isTrue();
    assertThat(table.exists(new Get(Q))).isFalse();
  }

  @Test
  void asynchronousCallsAreSubmittedInOrderBeforeTheyReturn() throws Exception {
    var snapshot = new SnapshotDescription(name + "-last", name);
    hold();
    try (Connection leaving = new RefloatConnection(cluster.settings())) {
      var unusedSnapshot = leaving.getAdmin().snapshotAsync(snapshot);
      var unusedDisabling = leaving.getAdmin().disableTableAsync(name);
    }
    assertThat(admin.isSnapshotFinished(snapshot)).isFalse();
    Future<?> again = admin.disableTableAsync(name);
    Future<?> deletion = admin.deleteTableAsync(name);
    release();

    deletion.get();
    assertThatThrownBy(again::get).hasCauseInstanceOf(TableNotEnabledException.class);
    assertThat(admin.isSnapshotFinished(snapshot)).isTrue();
  }

  @Test
  void anAsynchronousCallThatNeedNotWaitThrowsItsOwnRefusal() {
    assertThatThrownBy(() -> admin.deleteTableAsync(name).isDone())
        .isInstanceOf(TableNotDisabledException.class);
  }

  @Test
  void racesOverFamiliesEndWithHBasesExceptionAndLeaveOne() throws Exception {
    var added = ColumnFamilyDescriptorBuilder.of("h");
    hold();
    Future<?> first = queued(() -> admin.deleteColumnFamilyAsync(name, F));
    Future<?> same = queued(() -> admin.deleteColumnFamilyAsync(name, F));
    Future<?> last = queued(() -> admin.deleteColumnFamilyAsync(name, G));
    Future<?> adding = queued(() -> admin.addColumnFamilyAsync(name, added));
    Future<?> again = queued(() -> admin.addColumnFamilyAsync(name, added));
    release();

    first.get();
    adding.get();
    assertThatThrownBy(same::get).hasCauseInstanceOf(InvalidFamilyOperationException.class);
    assertThatThrownBy(last::get).hasCauseInstanceOf(InvalidFamilyOperationException.class);
    assertThatThrownBy(again::get).hasCauseInstanceOf(InvalidFamilyOperationException.class);
  }

  @Test
  void aSecondDeletionFindsNoTable() throws Exception {
    admin.disableTable(name);
    hold();
    Future<?> first = queued(() -> admin.deleteTableAsync(name));
    Future<?> second = queued(() -> admin.deleteTableAsync(name));
    release();

    first.get();
    assertThatThrownBy(second::get).hasCauseInstanceOf(TableNotFoundException.class);
  }

  /** Nothing can hold a table that is not there. The creations meet in one of the rounds. */
  @Test
  void aCreationThatLosesARaceFindsThatTheTableExists() throws Exception {
    for (int round = 0; round < 5; round++) {
      TableDescriptor wanted =
          TableDescriptorBuilder.copy(
              TableName.valueOf(name + "-" + round), admin.getDescriptor(name));
      var creations =
          Stream.generate(() -> cluster.async.getAdmin().createTable(wanted)).limit(4).toList();

      assertThat(creations.stream().map(it -> catchThrowable(it::get)).filter(Objects::nonNull))
          .hasSize(3)
          .allMatch(it -> it.getCause() instanceof TableExistsException);
    }
  }

  @Test
  void regionsThatAnotherHasMergedDoNotTakeTheirNeighbour() throws Exception {
    byte[][] two = Arrays.copyOf(regionNames(), 2);
    hold();
    Future<?> first = queued(() -> admin.mergeRegionsAsync(two, false));
    Future<?> second = queued(() -> admin.mergeRegionsAsync(two, false));
    release();

    first.get();
    assertThatThrownBy(second::get).hasCauseInstanceOf(MergeRegionException.class);
    assertThat(admin.getRegions(name)).hasSize(3);
  }

  @Test
  void norDoThreeThatAnotherHasMerged() throws Exception {
    assertThat(startsAfterARefusedMerge(0, 3, 0, 3)).containsExactly("", "t");
  }

  @Test
  void aMergeChangesNothingIfAnotherHasMergedItsFirstRegionAway() throws Exception {
    assertThat(startsAfterARefusedMerge(0, 2, 1, 4)).containsExactly("", "m", "t");
  }

  @Test
  @KnownBug(id = "VH1", failsWith = "the regions after a refusal")
  void norIfAnotherHasMergedTwoOfItsThree() throws Exception {
    assertThat(startsAfterARefusedMerge(0, 2, 0, 3))
        .as("the regions after a refusal")
        .containsExactly("", "m", "t");
  }

  /** One admin merges a range of the regions, and another's merge is queued behind that. */
  private List<String> startsAfterARefusedMerge(int from, int to, int refusedFrom, int refusedTo)
      throws Exception {
    byte[][] names = regionNames();
    hold();
    Future<?> first = admin.mergeRegionsAsync(Arrays.copyOfRange(names, from, to), false);
    Future<?> second =
        admin.mergeRegionsAsync(Arrays.copyOfRange(names, refusedFrom, refusedTo), false);
    release();

    first.get();
    assertThatThrownBy(second::get).hasCauseInstanceOf(MergeRegionException.class);
    await().atMost(PATIENCE).pollDelay(Duration.ZERO).until(() -> waiting() == 0);
    return admin.getRegions(name).stream().map(it -> Bytes.toString(it.getStartKey())).toList();
  }

  @Test
  void aMergeOfManyRegionsNeedsNoCallerToFinish() throws Exception {
    hold();
    try (Connection leaving = new RefloatConnection(cluster.settings())) {
      var unused = queued(() -> leaving.getAdmin().mergeRegionsAsync(regionNames(), false));
    }
    release();

    await().atMost(PATIENCE).until(() -> admin.getRegions(name).size() == 1);
  }

  private byte[][] regionNames() throws IOException {
    return admin.getRegions(name).stream().map(RegionInfo::getRegionName).toArray(byte[][]::new);
  }

  private void hold() {
    hold = direct.admin().submit(OperationRequest.holdTable(name.getNameAsString()));
  }

  private void release() {
    direct.admin().cancel(hold);
  }

  /** Returns once the call's operation waits in the cluster. */
  private Future<?> queued(Callable<Future<?>> call) throws Exception {
    long before = waiting();
    Future<?> outcome = call.call();
    await().atMost(PATIENCE).pollDelay(Duration.ZERO).until(() -> waiting() > before);
    return outcome;
  }

  private long waiting() {
    return direct.admin().operationsAfter(hold, true).stream()
        .filter(it -> Pattern.matches(".*\\b" + name + "\\b.*", it.getDescription()))
        .count();
  }
}
