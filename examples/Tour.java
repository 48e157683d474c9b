import static com.google.protobuf.ByteString.copyFromUtf8;

import io.refloat.client.*;
import java.time.Duration;
import java.util.List;

void main(String[] args) {
  ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(90));
  try (RefloatClient client = RefloatClient.connect(args[0], options)) {
    Family points = Family.named("m").withMaxVersions(3).withMaxAge(Duration.ofDays(30));
    client.admin().run(OperationRequest.createTable("tour", List.of(points), List.of()));
    Table table = client.table("tour");

    // Each change of a batch succeeds or fails alone.
    table.writeAll(
        List.of(
            RowChange.of("host-1").put("m", "cpu", "0.88"),
            RowChange.of("host-1").put("m", "cpu", "0.93"),
            RowChange.of("host-2").put("m", "cpu", "0.12")));

    RowChange claim =
        RowChange.of("host-2").put("m", "owner", "me").onlyIfAbsent("m", copyFromUtf8("owner"));
    IO.println("claimed: " + table.write(claim).applied());

    Row row = table.get(copyFromUtf8("host-1"), Cells.NEWEST.versions(3)).orElseThrow();
    IO.println("versions: " + row.cells().size());

    for (Row last : table.scan(Scan.prefix("host-").inReverse().limit(1))) {
      IO.println("last: " + last.key().toStringUtf8());
    }

    try {
      table.write(RowChange.of("host-1").put("misspelt", "cpu", "1"));
    } catch (RefloatException e) {
      IO.println("refused: " + e.code() + ", with the effect " + e.effect());
    }
    client.admin().run(OperationRequest.dropTable("tour"));
  }
}
