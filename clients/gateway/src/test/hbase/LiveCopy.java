import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;

/**
 * Has examples/FromHBase.java copy a stand-in for HBase, whose rows have one cell each. Just after
 * they were read, an application corrects one and deletes another, in both stores.
 */
record LiveCopy(Map<String, String> rows, io.refloat.client.Table target) {
  private static final long MILLIS = 5;

  /** Takes the coordinators' addresses, and a table with the family f. */
  public static void main(String[] args) throws Exception {
    try (RefloatClient refloat = RefloatClient.connect(args[0])) {
      var rows = new TreeMap<>(Map.of("corrected", "old", "deleted", "old", "untouched", "old"));
      var source = new LiveCopy(rows, refloat.table(args[1]));
      Table table = fake(Table.class, Map.of("getScanner", source::scan, "exists", source::exist));
      Connection hbase = fake(Connection.class, Map.of("getTable", _ -> table));

      var copy = FromHBase.class.getDeclaredMethod("copy", List.class, List.class);
      copy.setAccessible(true);
      var example = new FromHBase(hbase, TableName.valueOf("source"), refloat, args[1]);
      copy.invoke(example, List.of(), List.of());
    }
  }

  private Object scan(Object[] unused) {
    List<Result> read = rows.keySet().stream().map(this::resultOf).toList();
    rows.put("corrected", "new");
    target.write(
        RowChange.of("corrected")
            .put("f", ByteString.EMPTY, MILLIS * 1_000, ByteString.copyFromUtf8("new")));
    rows.remove("deleted");
    target.write(RowChange.of("deleted").deleteRow());
    return fake(ResultScanner.class, Map.of("iterator", _ -> read.iterator()));
  }

  private Result resultOf(String row) {
    byte[] value = rows.get(row).getBytes(UTF_8);
    return Result.create(
        List.of(new KeyValue(row.getBytes(UTF_8), new byte[] {'f'}, new byte[0], MILLIS, value)));
  }

  private Object exist(Object[] arguments) {
    List<?> gets = (List<?>) arguments[0];
    var found = new boolean[gets.size()];
    for (int i = 0; i < found.length; i++) {
      found[i] = rows.containsKey(new String(((Get) gets.get(i)).getRow(), UTF_8));
    }
    return found;
  }

  /** Any other method, such as close, does nothing. */
  private static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, given) -> methods.getOrDefault(method.getName(), _ -> null).apply(given)));
  }
}
