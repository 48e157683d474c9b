package io.refloat.hbase.admin;

import io.refloat.client.Admin;
import io.refloat.client.RefloatException;
import io.refloat.client.TableInfo;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.mapping.Failures;
import io.refloat.hbase.mapping.TableNames;
import io.refloat.protocol.admin.Conditions;
import io.refloat.protocol.admin.Operation.Obstacle;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotDisabledException;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;

/** The native admin, with HBase's names of tables and HBase's exceptions. */
record Cluster(ClusterLink link) {
  static final Conditions IS_DISABLED = Conditions.newBuilder().setDisabled(true).build();

  /** For a question that concerns no one table. */
  <T> T ask(Function<Admin, T> question) throws IOException {
    try {
      return question.apply(link.client().admin());
    } catch (RefloatException e) {
      IOException failure = Failures.toHBase(e, TableName.META_TABLE_NAME);
      throw failure instanceof TableNotFoundException || failure instanceof TableExistsException
          ? new DoNotRetryIOException(e.getMessage(), e)
          : failure;
    }
  }

  /** The question is given the table's name in Refloat. */
  <T> T ask(TableName table, BiFunction<Admin, String, T> question) throws IOException {
    try {
      return question.apply(link.client().admin(), TableNames.toRefloat(table));
    } catch (RefloatException e) {
      throw Failures.toHBase(e, table);
    }
  }

  Submission on(TableName table) {
    return new Submission(this, table);
  }

  /** For a request with {@link #IS_DISABLED}. */
  Submission onDisabled(TableName table) {
    return on(table)
        .explaining(Obstacle.UNMET_CONDITION, message -> new TableNotDisabledException(table));
  }

  TableInfo table(TableName table) throws IOException {
    return ask(table, Admin::table);
  }

  /** It asks for that very table, since a list leaves out those that the caller may not read. */
  boolean exists(TableName table) throws IOException {
    if (refloatNameOf(table).isEmpty()) {
      return false;
    }
    try {
      table(table);
      return true;
    } catch (TableNotFoundException e) {
      return false;
    }
  }

  /** Users' tables that the caller may read, without those that HBase's API has no name for. */
  SortedMap<TableName, TableInfo> tables() throws IOException {
    var tables =
        new TreeMap<TableName, TableInfo>(Comparator.comparing(TableName::getNameAsString));
    for (TableInfo table : ask(Admin::tables)) {
      nameOf(table.name()).ifPresent(name -> tables.put(name, table));
    }
    return tables;
  }

  /** Empty for a table that HBase's API cannot reach. */
  static Optional<TableName> nameOf(String table) {
    try {
      TableName name = TableNames.toHBase(table);
      return Optional.of(name).filter(it -> isNamed(it, table));
    } catch (IllegalArgumentException notHBases) {
      return Optional.empty();
    }
  }

  private static boolean isNamed(TableName name, String table) {
    return refloatNameOf(name).filter(table::equals).isPresent();
  }

  private static Optional<String> refloatNameOf(TableName name) {
    try {
      return Optional.of(TableNames.toRefloat(name));
    } catch (IOException refused) {
      return Optional.empty();
    }
  }

  void requireEnabled(TableName table) throws IOException {
    if (table(table).settings().disabled()) {
      throw new TableNotEnabledException(table);
    }
  }
}
