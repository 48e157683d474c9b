package io.refloat.hbase.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.HRegionInfo;
import org.apache.hadoop.hbase.HTableDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;

/**
 * The forms from HBase 1 that HBase 2 still has, and its shell still calls. See {@link Admins} for
 * how these are called.
 */
@SuppressWarnings("deprecation")
final class DeprecatedCalls {
  private final SchemaCalls tables;
  private final RegionCalls regions;
  private final SnapshotCalls snapshots;

  DeprecatedCalls(SchemaCalls tables, RegionCalls regions, SnapshotCalls snapshots) {
    this.tables = tables;
    this.regions = regions;
    this.snapshots = snapshots;
  }

  public HTableDescriptor getTableDescriptor(TableName table) throws IOException {
    return new HTableDescriptor(tables.getDescriptor(table));
  }

  public List<HTableDescriptor> listTables() throws IOException {
    return older(tables.listTableDescriptors());
  }

  public List<HTableDescriptor> listTables(Pattern pattern) throws IOException {
    return listTables(pattern, false);
  }

  public List<HTableDescriptor> listTables(String regex) throws IOException {
    return listTables(regex, false);
  }

  public List<HTableDescriptor> listTables(String regex, boolean withSystemTables)
      throws IOException {
    return listTables(Pattern.compile(regex), withSystemTables);
  }

  public List<HTableDescriptor> listTables(Pattern pattern, boolean withSystemTables)
      throws IOException {
    return older(tables.listTableDescriptors(pattern, withSystemTables));
  }

  public List<TableName> listTableNames(String regex) throws IOException {
    return listTableNames(regex, false);
  }

  public List<TableName> listTableNames(String regex, boolean withSystemTables) throws IOException {
    return tables.listTableNames(Pattern.compile(regex), withSystemTables);
  }

  public List<HTableDescriptor> getTableDescriptorsByTableName(List<TableName> names)
      throws IOException {
    return older(tables.listTableDescriptors(names));
  }

  public List<HTableDescriptor> getTableDescriptors(List<String> names) throws IOException {
    return getTableDescriptorsByTableName(names.stream().map(TableName::valueOf).toList());
  }

  private static List<HTableDescriptor> older(List<TableDescriptor> descriptors) {
    return descriptors.stream().map(HTableDescriptor::new).toList();
  }

  public Submitted deleteColumn(TableName table, byte[] family) throws IOException {
    return tables.deleteColumnFamily(table, family);
  }

  /** How many regions have yet to hear of an alteration, which ends only when all have; and all. */
  public Pair<Integer, Integer> getAlterStatus(TableName table) throws IOException {
    return new Pair<>(0, regions.getRegions(table).size());
  }

  public Pair<Integer, Integer> getAlterStatus(byte[] table) throws IOException {
    return getAlterStatus(TableName.valueOf(table));
  }

  public List<HRegionInfo> getTableRegions(TableName table) throws IOException {
    return olderRegions(regions.getRegions(table));
  }

  public List<HRegionInfo> getOnlineRegions(ServerName server) throws IOException {
    return olderRegions(regions.getRegions(server));
  }

  private static List<HRegionInfo> olderRegions(List<RegionInfo> regions) {
    return new ArrayList<>(regions.stream().map(HRegionInfo::new).toList());
  }

  public List<SnapshotDescription> listSnapshots(String regex) throws IOException {
    return snapshots.listSnapshots(Pattern.compile(regex));
  }

  public List<SnapshotDescription> listTableSnapshots(String tables, String names)
      throws IOException {
    return snapshots.listTableSnapshots(Pattern.compile(tables), Pattern.compile(names));
  }

  public void deleteSnapshot(byte[] snapshot) throws IOException {
    snapshots.deleteSnapshot(Bytes.toString(snapshot));
  }

  public void deleteSnapshots(String regex) throws IOException {
    snapshots.deleteSnapshots(Pattern.compile(regex));
  }

  public void deleteTableSnapshots(String tables, String names) throws IOException {
    snapshots.deleteTableSnapshots(Pattern.compile(tables), Pattern.compile(names));
  }
}
