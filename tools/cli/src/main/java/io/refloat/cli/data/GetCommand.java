package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code refloat get}. */
@Command(
    name = "get",
    description = "Print the cells of one row.",
    footer = "refloat get metrics 0badcafe --column m:cpu --versions 3")
public final class GetCommand extends RowCommand {
  @Mixin private Reading reading;

  @Override
  void run(Table table, ByteString row, Supplier<TableTime> time) {
    if (reading.print(table, Scan.row(row), time.get(), null, output()) == 0 && !output().json()) {
      output().note("(no cells)");
    }
  }
}
