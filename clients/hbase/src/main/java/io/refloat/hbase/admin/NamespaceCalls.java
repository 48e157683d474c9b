package io.refloat.hbase.admin;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceExistException;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.security.AccessDeniedException;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Namespaces. One exists if it has a row in a table of their own, or if any table is in it. So no
 * race between deleting one and creating a table can leave a table outside every namespace. See
 * {@link Admins} for how these are called.
 */
final class NamespaceCalls {
  private static final String TABLE = "hbase..namespace";
  private static final String FAMILY = "info";
  private static final ByteString CONFIGURATION = ByteString.copyFromUtf8("configuration");

  private final Cluster cluster;

  NamespaceCalls(Cluster cluster) {
    this.cluster = cluster;
  }

  public void createNamespace(NamespaceDescriptor namespace) throws IOException {
    TableName.isLegalNamespaceName(Bytes.toBytes(namespace.getName()));
    if (all().containsKey(namespace.getName())
        || !write(rowOf(namespace).onlyIfAbsent(FAMILY, CONFIGURATION))) {
      throw new NamespaceExistException(namespace.getName());
    }
  }

  public void modifyNamespace(NamespaceDescriptor namespace) throws IOException {
    if (!write(rowOf(namespace).onlyIfAny(Cells.NEWEST))) {
      getNamespaceDescriptor(namespace.getName()); // it may exist by its tables alone
      write(rowOf(namespace));
    }
  }

  public void deleteNamespace(String name) throws IOException {
    if (NamespaceDescriptor.RESERVED_NAMESPACES.contains(name)) {
      throw new DoNotRetryIOException("Reserved namespace " + name + " cannot be removed.");
    }
    getNamespaceDescriptor(name);
    if (cluster.tables().keySet().stream().anyMatch(it -> it.getNamespaceAsString().equals(name))) {
      throw new DoNotRetryIOException(
          "Only empty namespaces can be removed. Namespace " + name + " has tables.");
    }
    if (!write(RowChange.of(name).deleteRow().onlyIfAny(Cells.NEWEST))) {
      throw new NamespaceNotFoundException(name);
    }
  }

  public NamespaceDescriptor getNamespaceDescriptor(String name) throws IOException {
    NamespaceDescriptor found = all().get(name);
    if (found == null) {
      throw new NamespaceNotFoundException(name);
    }
    return found;
  }

  /** A caller that may not read the list of namespaces is left to its grants on tables. */
  void require(String name) throws IOException {
    try {
      getNamespaceDescriptor(name);
    } catch (AccessDeniedException leftToItsGrants) {
      // It is refused next, unless it owns tables of that namespace.
    }
  }

  public List<String> listNamespaces() throws IOException {
    return new ArrayList<>(all().keySet());
  }

  public List<NamespaceDescriptor> listNamespaceDescriptors() throws IOException {
    return new ArrayList<>(all().values());
  }

  private SortedMap<String, NamespaceDescriptor> all() throws IOException {
    var all = new TreeMap<String, NamespaceDescriptor>();
    var names = new ArrayList<>(NamespaceDescriptor.RESERVED_NAMESPACES);
    cluster.tables().keySet().forEach(table -> names.add(table.getNamespaceAsString()));
    names.forEach(name -> all.put(name, NamespaceDescriptor.create(name).build()));
    for (Row row :
        cluster.ask(
            admin ->
                hasTable(admin) ? table().scan(Scan.all()).stream().toList() : List.<Row>of())) {
      String name = row.key().toStringUtf8();
      String text = row.cell(FAMILY, CONFIGURATION).map(it -> it.value().toStringUtf8()).orElse("");
      all.put(
          name,
          NamespaceDescriptor.create(name)
              .addConfiguration(AttributeText.parse(text).configuration())
              .build());
    }
    return all;
  }

  private static RowChange rowOf(NamespaceDescriptor namespace) throws IOException {
    if (namespace.getConfiguration().keySet().stream()
        .anyMatch(it -> it.startsWith("hbase.namespace.quota."))) {
      throw Failures.refusal("a namespace's quotas");
    }
    String text = new AttributeText(Map.of(), namespace.getConfiguration()).format();
    return RowChange.of(namespace.getName())
        .put(FAMILY, CONFIGURATION, ByteString.copyFromUtf8(text));
  }

  /** Says whether the change's condition held. */
  private boolean write(RowChange change) throws IOException {
    return cluster.ask(
        admin -> {
          if (!hasTable(admin)) {
            createTable(admin);
          }
          return table().write(change).applied();
        });
  }

  /** Throws for a caller that may not read it, which a list of tables would just not show it to. */
  private static boolean hasTable(Admin admin) {
    try {
      admin.table(TABLE);
      return true;
    } catch (RefloatException e) {
      if (e.code() != Code.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private static void createTable(Admin admin) {
    try {
      admin.run(OperationRequest.createTable(TABLE, List.of(Family.named(FAMILY)), List.of()));
    } catch (RefloatException e) {
      if (!hasTable(admin)) { // or another program has just made it
        throw e;
      }
    }
  }

  private Table table() {
    return cluster.link().client().table(TABLE);
  }
}
