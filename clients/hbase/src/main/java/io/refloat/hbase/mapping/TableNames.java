package io.refloat.hbase.mapping;

import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;

/** HBase's {@code namespace:table} is Refloat's {@code namespace..table}. */
public final class TableNames {
  private static final String SEPARATOR = "..";

  private TableNames() {}

  /** Refuses HBase's own tables, and names that would be taken for another's. */
  public static String toRefloat(TableName table) throws DoNotRetryIOException {
    String name = table.getQualifierAsString();
    if (table.isSystemTable()) {
      throw Failures.refusal("HBase's own table " + table);
    }
    if (name.contains(SEPARATOR)) {
      throw Failures.refusal("'" + SEPARATOR + "' in the name of a table: " + table);
    }
    String namespace = table.getNamespaceAsString();
    return namespace.equals(NamespaceDescriptor.DEFAULT_NAMESPACE_NAME_STR)
        ? name
        : namespace + SEPARATOR + name;
  }

  /** Throws IllegalArgumentException for a name that HBase does not allow. */
  public static TableName toHBase(String name) {
    return TableName.valueOf(name.replace(SEPARATOR, ":"));
  }
}
