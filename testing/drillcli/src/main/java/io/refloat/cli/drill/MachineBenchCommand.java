package io.refloat.cli.drill;

import io.refloat.cli.frame.Output;
import io.refloat.cli.frame.Subcommand;
import io.refloat.drill.bench.DiskBench;
import io.refloat.drill.bench.LinkBench;
import io.refloat.drill.bench.LinkPeer;
import io.refloat.drill.bench.ProcessorBench;
import io.refloat.protocol.Address;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "machine",
    description = "Measure this machine's bare processors and disk, and its link to another.",
    footer = {"refloat bench machine --serve 60s", "refloat bench machine --dir /data --peer a"})
final class MachineBenchCommand extends Subcommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "On the disk to measure; takes up to 1 GB. Default: $TMPDIR, or else /tmp.")
  private Path dir = Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp"));

  @Option(names = "--peer", paramLabel = "HOST", description = "A machine that runs --serve.")
  private @Nullable String peer;

  @Option(
      names = "--serve",
      paramLabel = "TIME",
      description = "Measure nothing, and be the --peer of other machines for this long.")
  private @Nullable Duration serve;

  @Option(names = "--port", paramLabel = "N", description = "For both of those. Default: 7500.")
  private int port = 7500;

  @Option(names = "--each", paramLabel = "TIME", description = "For each measurement. Default: 2s.")
  private Duration each = Duration.ofSeconds(2);

  @Override
  protected void run() throws Exception {
    if (serve != null) {
      try (var listening = new LinkPeer(new Address("0.0.0.0", port))) {
        output().progress("serving on port " + listening.port());
        Thread.sleep(serve);
      }
      return;
    }
    output().progress("measuring the processors");
    ProcessorBench.Figures processors = new ProcessorBench(each).run();
    output().progress("measuring the disk");
    DiskBench.Figures disk = new DiskBench(dir, each).run();
    output().progress("measuring the link");
    LinkBench.Figures link =
        peer == null ? null : new LinkBench(new Address(peer, port), each).run();
    var figures = new Figures(processors, disk, link);
    output().result(figures, () -> FigureText.of(Output.toJson(figures)));
  }

  private record Figures(
      ProcessorBench.Figures processors,
      DiskBench.Figures disk,
      LinkBench.@Nullable Figures link) {}
}
