package io.refloat.cli.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Subcommand;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.History;
import io.refloat.drill.history.RowKeys;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "Print the calls of one row from the history that a failed drill has kept.",
    footer = "refloat drill history /tmp/refloat-41/logs/history-7.bin 84c57b52a5325967")
final class HistoryCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description = "Read it with the build that wrote it.")
  private Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "ROW", description = "As a violation names it.")
  private String row = "";

  @Override
  protected void run() {
    long wanted =
        RowKeys.parse(row.getBytes(UTF_8))
            .orElseThrow(() -> new CommandFailure("a row is 16 hex digits, not '" + row + "'"));
    List<String> calls = History.read(file).callsOn(wanted).stream().map(Call::toString).toList();
    output().result(calls, () -> String.join("\n", calls));
  }
}
