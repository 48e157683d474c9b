package io.refloat.cli.data;

import static io.refloat.cli.frame.Escapes.argument;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.client.Keys;
import io.refloat.client.RefloatClient;
import io.refloat.client.Regex;
import io.refloat.client.RowRange;
import io.refloat.client.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
      "refloat scan metrics --key-regex '^.{8}#host17$' --keys-only",
      "refloat scan metrics --tsv --versions 2147483647 > cells.tsv"
    })
public final class ScanCommand extends ClientCommand {
  @Parameters(paramLabel = "TABLE")
  private String table;

  @Option(names = "--start", paramLabel = "KEY", description = "From this key.")
  private String start = "";

  @Option(names = "--end", paramLabel = "KEY", description = "Up to but not including this key.")
  private String end = "";

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Keys that begin with this; may be repeated.")
  private List<String> prefixes = new ArrayList<>();

  @Option(names = "--limit", paramLabel = "N", description = "At most this many rows.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--reverse",
      description = "The same rows from the highest key down. --start is still the lower bound.")
  private boolean reverse;

  @Option(
      names = "--key-regex",
      paramLabel = "RE",
      description =
          "Keys with a match of this RE2 pattern in them. Servers seek if it begins with ^.")
  private @Nullable String keyRegex;

  @Option(
      names = "--key-mask",
      paramLabel = "MASK",
      description = "Keys that begin like this, where ? is any one byte; may be repeated.")
  private List<String> keyMasks = new ArrayList<>();

  @Mixin private Reading reading;

  @Override
  protected void run(RefloatClient client) {
    if (!prefixes.isEmpty() && !(start.isEmpty() && end.isEmpty())) {
      throw CommandFailure.invalid("give either --prefix, or --start and --end");
    }
    Scan scan = Scan.range(argument(start), argument(end)).where(keys());
    reading.print(
        client.table(table),
        (reverse ? scan.inReverse() : scan).limit(limit),
        TableTime.of(client, table),
        new ExportPart(ExportPart.Export.OF_A_SCAN, 1),
        output());
  }

  @Override
  protected void failed() {
    reading.markFailed(output());
  }

  private Keys keys() {
    Keys keys = keyRegex == null ? Keys.ALL : Keys.ALL.matching(Regex.anywhere(keyRegex));
    for (String mask : keyMasks) {
      keys = withMask(keys, mask);
    }
    return prefixes.isEmpty()
        ? keys
        : keys.in(prefixes.stream().map(it -> RowRange.prefix(argument(it))).toList());
  }

  private static Keys withMask(Keys keys, String text) {
    ByteString template = argument(text.replace("?", "\\x00"));
    var mask = new byte[template.size()];
    int at = 0;
    for (String fixed : text.split("\\?", -1)) {
      int end = at + argument(fixed).size();
      Arrays.fill(mask, at, end, (byte) 0xff);
      at = end + 1;
    }
    return keys.fitting(template, ByteString.copyFrom(mask));
  }
}
