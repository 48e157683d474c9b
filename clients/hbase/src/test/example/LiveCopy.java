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
record LiveCopy(Map<String, String> rows, io.refloat.client.Table target, long millis) {
  /**
   * Takes the coordinators' addresses, and a table with the family f. With "killed", the process
   * ends between its puts and its second look. With "again", the application has done its work.
   * With "reversed" too, and the cells' timestamp is too large for microseconds.
   */
  public static void main(String[] args) throws Exception {
    try (RefloatClient refloat = RefloatClient.connect(args[0])) {
      String mode = args.length > 2 ? args[2] : "";
      var rows = new TreeMap<>(Map.of("corrected", "old", "deleted", "old", "untouched", "old"));
      long millis = mode.equals("reversed") ? Long.MAX_VALUE - 5 : 5;
      var source = new LiveCopy(rows, refloat.table(args[1]), millis);
      Map<String, Function<Object[], Object>> methods =
          new TreeMap<>(Map.of("getScanner", source::scan, "exists", source::exist));
      if (mode.equals("killed")) {
        methods.put("exists", LiveCopy::halt);
      } else if (mode.equals("again") || mode.equals("reversed")) {
        source.changeHBase();
        methods.put("getScanner", _ -> source.scanner());
      }
      Table table = fake(Table.class, methods);
      Connection hbase = fake(Connection.class, Map.of("getTable", _ -> table));

      var copy = FromHBase.class.getDeclaredMethod("copy", List.class, List.class);
      copy.setAccessible(true);
      var example = new FromHBase(hbase, TableName.valueOf("source"), refloat, args[1]);
      copy.invoke(example, List.of(), List.of());
    }
  }

  private static Object halt(Object[] unused) {
    Runtime.getRuntime().halt(0);
    throw new AssertionError();
  }

  private Object scan(Object[] unused) {
    ResultScanner read = scanner();
    changeHBase();
    target.write(
        RowChange.of("corrected")
            .put("f", ByteString.EMPTY, millis * 1_000, ByteString.copyFromUtf8("new")));
    target.write(RowChange.of("deleted").deleteRow());
    return read;
  }

  private void changeHBase() {
    rows.put("corrected", "new");
    rows.remove("deleted");
  }

  private ResultScanner scanner() {
    List<Result> read = rows.keySet().stream().map(this::resultOf).toList();
    return fake(ResultScanner.class, Map.of("iterator", _ -> read.iterator()));
  }

  private Result resultOf(String row) {
    byte[] value = rows.get(row).getBytes(UTF_8);
    return Result.create(
        List.of(new KeyValue(row.getBytes(UTF_8), new byte[] {'f'}, new byte[0], millis, value)));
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
