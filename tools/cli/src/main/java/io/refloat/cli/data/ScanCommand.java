package io.refloat.cli.data;

import static io.refloat.cli.frame.Escapes.argument;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.client.RefloatClient;
import io.refloat.client.Scan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat scan}. */
@Command(
    name = "scan",
    description = "Print the cells of a range of rows, in order of key.",
    footer = {
      "refloat scan metrics --prefix 0bad --limit 10",
      "refloat scan metrics --tsv --versions 2147483647 > cells.tsv"
    })
public final class ScanCommand extends ClientCommand {
  @Parameters(paramLabel = "TABLE")
  private String table;

  @Option(names = "--start", paramLabel = "KEY", description = "From this key.")
  private String start = "";

  @Option(names = "--end", paramLabel = "KEY", description = "Up to but not including this key.")
  private String end = "";

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Keys that begin with this.")
  private String prefix = "";

  @Option(names = "--limit", paramLabel = "N", description = "At most this many rows.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--reverse",
      description = "The same rows from the highest key down. --start is still the lower bound.")
  private boolean reverse;

  @Mixin private Reading reading;

  @Override
  protected void run(RefloatClient client) {
    if (!prefix.isEmpty() && !(start.isEmpty() && end.isEmpty())) {
      throw new CommandFailure("give either --prefix, or --start and --end");
    }
    Scan scan =
        prefix.isEmpty()
            ? Scan.range(argument(start), argument(end))
            : Scan.prefix(argument(prefix));
    reading.print(client.table(table), (reverse ? scan.inReverse() : scan).limit(limit), output());
  }
}
