import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.*;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * An HBase program, in which only two settings name Refloat. They could be in hbase-site.xml.
 *
 * <pre>java -cp "refloat-hbase-VERSION.jar:$(hbase classpath)" examples/HelloHBase.java HOST:PORT</pre>
 */
public class HelloHBase {
  public static void main(String[] arguments) throws Exception {
    Configuration settings = HBaseConfiguration.create();
    settings.set("hbase.client.connection.impl", "io.refloat.hbase.RefloatConnection");
    settings.set("refloat.cluster", arguments[0]);

    TableName name = TableName.valueOf("hosts");
    byte[] family = toBytes("m");
    byte[] load = toBytes("load");
    try (Connection connection = ConnectionFactory.createConnection(settings);
        Admin admin = connection.getAdmin();
        Table table = connection.getTable(name)) {
      if (!admin.tableExists(name)) {
        admin.createTable(
            TableDescriptorBuilder.newBuilder(name)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(family))
                .build());
      }
      table.put(new Put(toBytes("host-1")).addColumn(family, load, toBytes("0.93")));
      table.put(new Put(toBytes("host-2")).addColumn(family, load, toBytes("0.12")));

      var idle = new SingleColumnValueFilter(family, load, CompareOperator.LESS, toBytes("0.50"));
      try (ResultScanner rows = table.getScanner(new Scan().setFilter(idle))) {
        for (Result row : rows) {
          System.out.println(Bytes.toString(row.getRow()) + " " + Bytes.toString(row.value()));
        }
      }
    }
  }
}
