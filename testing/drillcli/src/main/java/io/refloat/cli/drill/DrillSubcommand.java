package io.refloat.cli.drill;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.refloat.cli.frame.ClusterLocation;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Output;
import io.refloat.cli.frame.Subcommand;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Verdict;
import io.refloat.drill.clients.DrillClients;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.StorageKind;
import io.refloat.protocol.Address;
import io.refloat.protocol.ClusterAddress;
import io.refloat.protocol.ClusterBinding;
import io.refloat.protocol.security.AccessRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every drill's command does: picks a seed and a place, runs it, and prints the verdict. */
public abstract class DrillSubcommand extends Subcommand {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the load and the faults. Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description =
          "Where to make the throwaway cluster and keep the history. Default: $TMPDIR, or else /tmp.")
  private Path scratch = Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp"));

  @Mixin private final TlsOption tls = new TlsOption();

  /** The drill, set up as its own options say. */
  protected abstract Drill drill() throws IOException;

  /** What the drill's own cluster is to start as shared storage. */
  StorageKind storage() {
    return StorageKind.FILE_SERVICE;
  }

  final Path scratch() {
    return scratch;
  }

  /** The coordinators, if this very command gave the cluster by their addresses. */
  final Optional<List<Address>> givenAddresses() {
    return clusterIsOnCommandLine() && cluster() instanceof ClusterLocation.Remote remote
        ? Optional.of(remote.address().coordinators())
        : Optional.empty();
  }

  /** Whether its nodes are processes with sockets, so that {@code --tls} would test something. */
  protected boolean hasRealNetwork() {
    return true;
  }

  /** The result for people to read. */
  protected String text(Verdict verdict) {
    return FigureText.of(resultOf(verdict));
  }

  @Override
  protected final Optional<Path> usualCredentials() {
    return clusterIsOnCommandLine() ? cluster().credentials(AccessRole.NODE) : Optional.empty();
  }

  @Override
  protected final void run() throws IOException {
    if (tls.wanted && !hasRealNetwork()) {
      throw new CommandFailure("this drill opens no socket, so --tls would test nothing");
    }
    if (tls.wanted && clusterIsOnCommandLine()) {
      throw new CommandFailure("--tls needs a cluster that the drill starts; give --tls-dir");
    }
    Drill drill = drill();
    DrillRun.Venue venue = venue();
    if (clusterIsOnCommandLine() && cluster() instanceof ClusterLocation.Remote(var address)) {
      requireNamedCluster(address);
    }
    output().note("Seed " + seed);
    var stop = new StopSignal(() -> output().failure("the drill was stopped, and has no verdict"));
    Verdict verdict;
    try (stop;
        var _ = tls.apply(scratch)) {
      verdict =
          new DrillRun(
                  seed,
                  venue,
                  new Terminal(output(), givenAddresses().isPresent(), System.nanoTime()))
              .judge(drill);
    }
    if (!stop.came()) {
      report(verdict);
    }
  }

  /** A drill's own clients are given only the coordinators. */
  private static void requireNamedCluster(ClusterAddress address) {
    if (address.id() == ClusterBinding.UNKNOWN) {
      return;
    }
    try (var client = RefloatClient.connect(address.coordinators(), DrillClients.OPTIONS)) {
      long found = client.admin().status().getClusterId();
      if (found != address.id()) {
        throw new CommandFailure(
            "those coordinators belong to cluster %d, not to cluster %d"
                .formatted(found, address.id()));
      }
    }
  }

  private void report(Verdict verdict) {
    output().result(resultOf(verdict), () -> text(verdict));
    if (!verdict.ok()) {
      String clock = verdict.clock().isSteady() ? "" : "; " + verdict.clock();
      String kept = verdict.evidence().isEmpty() ? "" : "; see " + verdict.evidence();
      throw new CommandFailure(
          "failed with seed " + seed + ": " + verdict.violations().getFirst() + clock + kept);
    }
    if (verdict.findings().map(Drill.Findings::figures).orElse(null)
            instanceof Drill.MayFallShort run
        && !run.shortfalls().isEmpty()) {
      throw new CommandFailure(
          "every promise was kept, but this was not the run that was planned: "
              + String.join("; ", run.shortfalls()));
    }
  }

  private DrillRun.Venue venue() {
    if (!clusterIsOnCommandLine()) {
      return new DrillRun.Scratch(scratch, storage());
    }
    if (storage() != StorageKind.FILE_SERVICE) {
      throw new CommandFailure("--storage needs a cluster that the drill starts; omit --cluster");
    }
    return switch (cluster()) {
      case ClusterLocation.Local(Path folder) -> new DrillRun.Given(LocalCluster.open(folder));
      case ClusterLocation.Remote _ -> new DrillRun.Elsewhere();
    };
  }

  static ObjectNode resultOf(Verdict verdict) {
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    result.put("ok", verdict.ok());
    result.put("seed", verdict.seed());
    result.set("violations", Output.toJson(verdict.violations()));
    result.put(
        "acknowledged_writes",
        verdict.findings().map(Drill.Findings::acknowledgedWrites).orElse(0L));
    verdict
        .findings()
        .ifPresent(found -> result.setAll((ObjectNode) Output.toJson(found.figures())));
    result.set("own_clock", Output.toJson(verdict.clock()));
    if (!verdict.ok()) {
      result.set(
          "evidence", Output.toJson(verdict.evidence().stream().map(Path::toString).toList()));
    }
    return result;
  }

  /** A drill on other machines has no log, so its steps are kept on standard error. */
  private record Terminal(Output output, boolean keepsSteps, long startNanos)
      implements DrillRun.Observer {
    @Override
    public void step(String line) {
      if (keepsSteps) {
        double elapsed = (System.nanoTime() - startNanos) / 1e9;
        output.note("%tT %6.1f s  %s".formatted(System.currentTimeMillis(), elapsed, line));
      } else {
        progress(line);
      }
    }

    @Override
    public void progress(String line) {
      output.progress(line);
    }

    @Override
    public void logsGoTo(Path folder) throws IOException {
      Logging.toFile(Files.createDirectories(folder).resolve("drill.log"));
    }
  }
}
