package io.refloat.hbase.admin;

import static io.refloat.hbase.admin.Cluster.IS_DISABLED;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.FamilyChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.client.TableInfo;
import io.refloat.protocol.admin.Conditions;
import io.refloat.protocol.admin.Operation.Obstacle;
import io.refloat.protocol.table.FamilySchema;
import io.refloat.protocol.table.Granularity;
import io.refloat.protocol.table.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.InvalidFamilyOperationException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Creating, changing, listing and deleting tables. See {@link Admins} for how these are called. */
final class SchemaCalls {
  private static final Conditions IS_ENABLED = Conditions.newBuilder().setDisabled(false).build();
  private static final Conditions HAS_ANOTHER_FAMILY =
      Conditions.newBuilder().setLeastFamilies(2).build();

  private final Cluster cluster;
  private final NamespaceCalls namespaces;

  SchemaCalls(Cluster cluster, NamespaceCalls namespaces) {
    this.cluster = cluster;
    this.namespaces = namespaces;
  }

  public Submitted createTable(TableDescriptor table) throws IOException {
    return create(table, List.of());
  }

  public Submitted createTable(TableDescriptor table, byte @Nullable [][] splitKeys)
      throws IOException {
    List<ByteString> keys =
        splitKeys == null ? List.of() : Arrays.stream(splitKeys).map(ByteString::copyFrom).toList();
    if (keys.contains(ByteString.EMPTY) || keys.stream().distinct().count() < keys.size()) {
      throw new IllegalArgumentException("split keys must be unique, and not empty");
    }
    return create(table, keys);
  }

  public Submitted createTable(
      TableDescriptor table, byte[] firstEnd, byte[] lastStart, int regions) throws IOException {
    if (regions < 3 || Bytes.compareTo(firstEnd, lastStart) >= 0) {
      throw new IllegalArgumentException(
          "give at least three regions, and a start key below the end key");
    }
    byte[][] keys =
        regions == 3
            ? new byte[][] {firstEnd, lastStart}
            : Bytes.split(firstEnd, lastStart, regions - 3);
    if (keys == null || keys.length != regions - 1) {
      throw new IllegalArgumentException("Unable to split key range into enough regions");
    }
    return createTable(table, keys);
  }

  private Submitted create(TableDescriptor table, List<ByteString> splitKeys) throws IOException {
    List<Family> families = Descriptors.familiesOf(table);
    namespaces.require(table.getTableName().getNamespaceAsString());
    return cluster
        .on(table.getTableName())
        .submit(
            name ->
                OperationRequest.createTable(name, families, splitKeys, Granularity.ANY_MILLIS)
                    .withReadOnly(table.isReadOnly())
                    .withAttributes(Descriptors.attributesOf(table)));
  }

  public Submitted cloneTableSchema(TableName source, TableName copy, boolean keepsSplits)
      throws IOException {
    List<ShardInfo> shards = keepsSplits ? cluster.ask(source, Admin::shards) : List.of();
    return create(
        TableDescriptorBuilder.copy(copy, getDescriptor(source)),
        shards.stream().skip(1).map(ShardInfo::start).toList());
  }

  public TableDescriptor getDescriptor(TableName table) throws IOException {
    return Descriptors.of(table, cluster.table(table));
  }

  public Submitted modifyTable(TableDescriptor table, boolean reopensRegions) throws IOException {
    List<Family> families = Descriptors.familiesOf(table);
    TableSchema seen = cluster.ask(table.getTableName(), Admin::schema);
    List<String> dropped =
        seen.getFamiliesList().stream()
            .map(FamilySchema::getName)
            .filter(family -> !table.hasColumnFamily(Bytes.toBytes(family)))
            .toList();
    return onFamiliesOf(table.getTableName())
        .submit(
            name ->
                OperationRequest.alterTable(name, families, dropped)
                    .keepingTo(seen)
                    .withReadOnly(table.isReadOnly())
                    .withAttributes(Descriptors.attributesOf(table))
                    .withAttributes(Descriptors.removing(dropped)));
  }

  public Submitted addColumnFamily(TableName table, ColumnFamilyDescriptor family)
      throws IOException {
    return change(table, FamilyChange.adding(Descriptors.familyOf(family)), family);
  }

  public Submitted modifyColumnFamily(TableName table, ColumnFamilyDescriptor family)
      throws IOException {
    return change(table, FamilyChange.updating(Descriptors.familyOf(family)), family);
  }

  private Submitted change(TableName table, FamilyChange change, ColumnFamilyDescriptor family)
      throws IOException {
    return onFamiliesOf(table)
        .submit(
            name ->
                OperationRequest.changeFamilies(name, List.of(change), List.of())
                    .withAttributes(Descriptors.attributesOf(family)));
  }

  public Submitted deleteColumnFamily(TableName table, byte[] family) throws IOException {
    List<String> dropped = List.of(Bytes.toString(family));
    String isLast =
        "Family '%s' is the only column family in the table, so it cannot be deleted"
            .formatted(dropped.get(0));
    return onFamiliesOf(table)
        .explaining(
            Obstacle.UNMET_CONDITION, message -> new InvalidFamilyOperationException(isLast))
        .submit(
            name ->
                OperationRequest.alterTable(name, List.of(), dropped)
                    .withAttributes(Descriptors.removing(dropped))
                    .onlyIf(HAS_ANOTHER_FAMILY));
  }

  private Submission onFamiliesOf(TableName table) {
    return cluster
        .on(table)
        .explaining(Obstacle.ALREADY_EXISTS, InvalidFamilyOperationException::new)
        .explaining(
            Obstacle.NOT_FOUND,
            message -> {
              cluster.table(table); // it may be the table that is missing
              return new InvalidFamilyOperationException(message);
            });
  }

  public Submitted disableTable(TableName table) throws IOException {
    return cluster
        .on(table)
        .explaining(Obstacle.UNMET_CONDITION, message -> new TableNotEnabledException(table))
        .submit(name -> OperationRequest.disableTable(name).onlyIf(IS_ENABLED));
  }

  public Submitted enableTable(TableName table) throws IOException {
    return cluster
        .onDisabled(table)
        .submit(name -> OperationRequest.enableTable(name).onlyIf(IS_DISABLED));
  }

  public Submitted deleteTable(TableName table) throws IOException {
    return cluster
        .onDisabled(table)
        .submit(name -> OperationRequest.dropTable(name).onlyIf(IS_DISABLED));
  }

  /** The shards always stay. The cluster merges those that it has made itself. */
  public Submitted truncateTable(TableName table, boolean keepsSplits) throws IOException {
    return cluster
        .onDisabled(table)
        .submit(name -> OperationRequest.truncateTable(name).onlyIf(IS_DISABLED).thenEnabling());
  }

  public boolean tableExists(TableName table) throws IOException {
    return cluster.exists(table);
  }

  public boolean isTableDisabled(TableName table) throws IOException {
    return cluster.table(table).settings().disabled();
  }

  public boolean isTableEnabled(TableName table) throws IOException {
    return !isTableDisabled(table);
  }

  public boolean isTableAvailable(TableName table) throws IOException {
    return tableExists(table)
        && isTableEnabled(table)
        && cluster.ask(table, Admin::shards).stream().allMatch(shard -> shard.server() != null);
  }

  public boolean isTableAvailable(TableName table, byte[][] splitKeys) throws IOException {
    return isTableAvailable(table)
        && cluster.ask(table, Admin::shards).stream()
            .map(ShardInfo::start)
            .toList()
            .containsAll(Arrays.stream(splitKeys).map(ByteString::copyFrom).toList());
  }

  public List<TableName> listTableNames() throws IOException {
    return new ArrayList<>(cluster.tables().keySet());
  }

  /** There are no system tables to add. */
  public List<TableName> listTableNames(boolean withSystemTables) throws IOException {
    return listTableNames();
  }

  public List<TableName> listTableNames(@Nullable Pattern pattern, boolean withSystemTables)
      throws IOException {
    return names((name, table) -> matches(pattern, name));
  }

  public List<TableName> listTableNamesByState(boolean enabled) throws IOException {
    return names((name, table) -> table.settings().disabled() != enabled);
  }

  public List<TableName> listTableNamesByNamespace(String namespace) throws IOException {
    namespaces.require(namespace);
    return names((name, table) -> name.getNamespaceAsString().equals(namespace));
  }

  public List<TableDescriptor> listTableDescriptors() throws IOException {
    return descriptors((name, table) -> true);
  }

  public List<TableDescriptor> listTableDescriptors(boolean withSystemTables) throws IOException {
    return listTableDescriptors();
  }

  public List<TableDescriptor> listTableDescriptors(
      @Nullable Pattern pattern, boolean withSystemTables) throws IOException {
    return descriptors((name, table) -> matches(pattern, name));
  }

  public List<TableDescriptor> listTableDescriptors(@Nullable List<TableName> wanted)
      throws IOException {
    return descriptors(
        (name, table) -> wanted == null || wanted.isEmpty() || wanted.contains(name));
  }

  public List<TableDescriptor> listTableDescriptorsByState(boolean enabled) throws IOException {
    return descriptors((name, table) -> table.settings().disabled() != enabled);
  }

  public List<TableDescriptor> listTableDescriptorsByNamespace(String namespace)
      throws IOException {
    namespaces.require(namespace);
    return descriptors((name, table) -> name.getNamespaceAsString().equals(namespace));
  }

  public List<TableDescriptor> listTableDescriptorsByNamespace(byte[] namespace)
      throws IOException {
    return listTableDescriptorsByNamespace(Bytes.toString(namespace));
  }

  /** As in HBase, a table of the default namespace also matches with that before its name. */
  private static boolean matches(@Nullable Pattern pattern, TableName name) {
    return pattern == null
        || pattern.matcher(name.getNameAsString()).matches()
        || pattern.matcher(name.getNameWithNamespaceInclAsString()).matches();
  }

  private List<TableName> names(BiPredicate<TableName, TableInfo> wanted) throws IOException {
    return new ArrayList<>(tables(wanted).keySet());
  }

  private List<TableDescriptor> descriptors(BiPredicate<TableName, TableInfo> wanted)
      throws IOException {
    List<TableDescriptor> descriptors = new ArrayList<>();
    for (Map.Entry<TableName, TableInfo> table : tables(wanted).entrySet()) {
      descriptors.add(Descriptors.of(table.getKey(), table.getValue()));
    }
    return descriptors;
  }

  private Map<TableName, TableInfo> tables(BiPredicate<TableName, TableInfo> wanted)
      throws IOException {
    Map<TableName, TableInfo> tables = cluster.tables();
    tables.entrySet().removeIf(it -> !wanted.test(it.getKey(), it.getValue()));
    return tables;
  }
}
