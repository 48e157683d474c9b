package io.refloat.protocol.security;

import static io.refloat.protocol.security.AccessRole.ADMIN;
import static io.refloat.protocol.security.AccessRole.MONITOR;
import static io.refloat.protocol.security.AccessRole.READ_ONLY;
import static io.refloat.protocol.security.AccessRole.READ_WRITE;
import static java.util.Map.entry;

import java.util.Map;

/**
 * Who may call what. A method that is not listed here is denied to everyone but nodes. One that a
 * role below admin may call must also heed the caller's {@link Rights}.
 */
public final class AccessPolicy {
  private static final Map<String, AccessRole> LEAST_ROLE =
      Map.ofEntries(
          entry("refloat.admin.Admin/Locate", MONITOR),
          entry("refloat.admin.Admin/GetStatus", MONITOR),
          entry("refloat.admin.Admin/GetUpgradeStatus", MONITOR),
          entry("refloat.version.Versions/GetVersion", MONITOR),
          entry("refloat.admin.Admin/ListTables", MONITOR),
          entry("refloat.admin.Admin/ListShardSizes", READ_ONLY),
          entry("refloat.admin.Admin/CutShard", READ_ONLY),
          entry("refloat.admin.Admin/ListSnapshots", MONITOR),
          entry("refloat.admin.Admin/GetOperation", MONITOR),
          entry("refloat.admin.Admin/ListOperations", MONITOR),
          entry("refloat.admin.Admin/WatchMap", READ_ONLY),
          entry("refloat.admin.Admin/WatchMaps", READ_ONLY),
          entry("refloat.admin.Admin/CheckReceipts", READ_ONLY),
          entry("refloat.admin.Admin/GetTime", READ_WRITE),
          entry("refloat.admin.Admin/Submit", READ_WRITE),
          entry("refloat.admin.Admin/Cancel", READ_WRITE),
          entry("refloat.access.Access/GetStatus", ADMIN),
          entry("refloat.admin.Admin/Check", ADMIN),
          entry("refloat.bulkload.Staging/Renew", READ_WRITE),
          entry("refloat.bulkload.StagedFiles/Append", READ_WRITE),
          entry("refloat.admin.Admin/ListLosses", ADMIN),
          entry("refloat.tenants.Tenants/GetRules", MONITOR),
          entry("refloat.inspection.Inspection/GetOverview", MONITOR),
          entry("refloat.inspection.Inspection/FindShards", READ_ONLY),
          entry("refloat.usage.Usage/GetTop", MONITOR),
          entry("refloat.clock.ClientClocks/Compare", READ_ONLY),
          entry("refloat.data.Data/Read", READ_ONLY),
          entry("refloat.data.Data/ReadStream", READ_ONLY),
          entry("refloat.data.Data/Scan", READ_ONLY),
          entry("refloat.data.Data/ScanStream", READ_ONLY),
          entry("refloat.data.Data/Write", READ_WRITE),
          entry("refloat.data.Data/WriteStream", READ_WRITE),
          entry("refloat.gateway.Gateway/Describe", MONITOR),
          entry("google.bigtable.v2.Bigtable/ReadRows", READ_ONLY),
          entry("google.bigtable.v2.Bigtable/SampleRowKeys", READ_ONLY),
          entry("google.bigtable.v2.Bigtable/PingAndWarm", READ_ONLY),
          entry("google.bigtable.v2.Bigtable/MutateRow", READ_WRITE),
          entry("google.bigtable.v2.Bigtable/MutateRows", READ_WRITE),
          entry("google.bigtable.v2.Bigtable/CheckAndMutateRow", READ_WRITE),
          entry("google.bigtable.v2.Bigtable/ReadModifyWriteRow", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/GetTable", MONITOR),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/ListTables", MONITOR),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/CreateTable", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/DeleteTable", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/DropRowRange", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/ModifyColumnFamilies", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/GetBackup", MONITOR),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/ListBackups", MONITOR),
          entry("google.longrunning.Operations/GetOperation", MONITOR),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/CreateBackup", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/UpdateBackup", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/DeleteBackup", READ_WRITE),
          entry("google.bigtable.admin.v2.BigtableTableAdmin/RestoreTable", READ_WRITE),
          entry("refloat.relay.Relay/Ping", MONITOR),
          entry("refloat.relay.Relay/Tunnel", MONITOR),
          entry("refloat.files.CatalogAdmin/Locate", MONITOR),
          entry("refloat.files.CatalogAdmin/LocateRelayed", MONITOR),
          entry("refloat.files.CatalogAdmin/Status", MONITOR),
          entry("refloat.files.CatalogAdmin/StatusRelayed", MONITOR),
          entry("refloat.files.CatalogAdmin/SetRepair", ADMIN),
          entry("refloat.files.CatalogAdmin/SetRepairRelayed", ADMIN),
          entry("refloat.files.CatalogAdmin/Retire", ADMIN),
          entry("refloat.files.CatalogAdmin/RetireRelayed", ADMIN),
          entry("refloat.files.CatalogAdmin/Replace", ADMIN),
          entry("refloat.files.CatalogAdmin/ReplaceRelayed", ADMIN));

  private AccessPolicy() {}

  /** The least role that may call a method, which is given as {@code SERVICE/METHOD}. */
  public static AccessRole leastRoleFor(String fullMethodName) {
    return LEAST_ROLE.getOrDefault(fullMethodName, AccessRole.NODE);
  }
}
