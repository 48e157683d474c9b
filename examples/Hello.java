import com.google.protobuf.ByteString;
import io.refloat.client.*;
import java.util.List;

void main(String[] args) {
  try (RefloatClient client = RefloatClient.connect(args[0])) {
    var create = OperationRequest.createTable("hello", List.of(Family.named("m")), List.of());
    client.admin().run(create.withToken("hello")); // the token makes it safe to repeat
    Table table = client.table("hello");

    table.write(RowChange.of("host-1").put("m", "cpu", "0.93").put("m", "rack", "r7"));
    table.writeAsync(RowChange.of("host-2").put("m", "cpu", "0.12")).join();
    long runs = table.increment(ByteString.copyFromUtf8("runs"), "m", ByteString.EMPTY, 1);

    for (Row row : table.scan(Scan.prefix("host-"))) {
      IO.println(row.key().toStringUtf8() + " " + row.text("m", "cpu").orElseThrow());
    }
    IO.println("run number " + runs);
  }
}
