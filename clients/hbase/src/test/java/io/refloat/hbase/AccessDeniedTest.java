package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.USER;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.GrantChange;
import io.refloat.client.RefloatClient;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.localcluster.ClusterShape;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.ProcessCredentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.security.AccessDeniedException;
import org.apache.hadoop.hbase.snapshot.RestoreSnapshotException;
import org.apache.hadoop.hbase.snapshot.SnapshotDoesNotExistException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program whose certificate owns one namespace, on a cluster that enforces grants. */
class AccessDeniedTest {
  @Test
  void anOwnerUsesItsNamespaceAndIsRefusedAnotherTableAsInHBase(@TempDir Path folder)
      throws Exception {
    var authority = CertificateAuthority.create(folder, List.of(), Duration.ofDays(1));
    Optional<Path> before = ProcessCredentials.folder();
    ProcessCredentials.use(Optional.of(authority.folderOf(AccessRole.NODE)));
    try (var cluster = new HBaseApiCluster(new ClusterShape(1, 1, 3, 1));
        RefloatClient operator = cluster.connectNatively()) {
      TableName other = cluster.newTable(1).getName();
      cluster.connection.getAdmin().createNamespace(NamespaceDescriptor.create("team").build());
      cluster.connection.getAdmin().snapshot("others", other);
      operator.admin().run(GrantChange.grant("read-write", Level.OWN, "team..*"));
      operator.admin().run(GrantChange.enforce(true));
      ProcessCredentials.use(Optional.of(authority.folderOf(AccessRole.READ_WRITE)));
      try (Connection team = ConnectionFactory.createConnection(cluster.settings(), USER)) {
        tryBoth(team, other);
      }
    } finally {
      ProcessCredentials.use(before);
    }
  }

  private static void tryBoth(Connection team, TableName other) throws Exception {
    Admin admin = team.getAdmin();
    TableName own = TableName.valueOf("team:t");
    assertThat(admin.listTableNamesByNamespace("team")).isEmpty();
    assertThat(admin.tableExists(own)).isFalse();
    assertThatThrownBy(() -> admin.deleteSnapshot("nobodys"))
        .isInstanceOf(SnapshotDoesNotExistException.class);
    assertThatThrownBy(() -> admin.restoreSnapshot("nobodys"))
        .isInstanceOf(RestoreSnapshotException.class);
    admin.createTable(
        TableDescriptorBuilder.newBuilder(own)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(F))
            .build());
    admin.snapshot("of-own", own);
    assertThat(admin.listTableNames()).containsExactly(own);

    Table forbidden = team.getTable(other);
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> forbidden.get(new Get(key(1))),
            () -> forbidden.put(new Put(key(1)).addColumn(F, Q, Q)),
            () -> forbidden.getScanner(new Scan()).next(),
            () -> forbidden.incrementColumnValue(key(1), F, Q, 1),
            () -> team.getRegionLocator(other).getStartKeys(),
            () -> admin.getDescriptor(other),
            () -> admin.tableExists(other),
            () -> admin.isTableAvailable(other),
            () -> admin.getRegions(other),
            () -> admin.getNamespaceDescriptor("team"),
            () -> admin.cloneSnapshot("others", TableName.valueOf("team:copy")),
            () -> admin.restoreSnapshot("others"),
            () -> admin.deleteSnapshot("others"),
            () -> admin.disableTable(other),
            () -> admin.snapshot("of-other", other))) {
      assertThatThrownBy(call)
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("has no grant");
    }
  }
}
