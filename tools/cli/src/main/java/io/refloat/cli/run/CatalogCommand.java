package io.refloat.cli.run;

import io.refloat.fileservice.catalog.CatalogNode;
import io.refloat.fileservice.catalog.CatalogSettings;
import io.refloat.protocol.GrpcNetwork;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "catalog",
    description = {
      "Run a member of the file service's catalog. Have five in different racks, seven on four racks, or nine on three.",
      "A member is known by its address, which --catalog includes. The first start needs them all."
    },
    footer =
        "refloat run catalog --name c1 --rack r1 --listen a:7100 --data-dir /data/catalog"
            + " \\%n    --catalog a:7100,b:7100,c:7100 --tls-dir /etc/refloat/tls")
final class CatalogCommand extends NodeCommand {
  @Mixin private CatalogOption catalog;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Where it keeps its log and snapshots.")
  private Path dataDir;

  @Option(
      names = "--snapshot-every",
      paramLabel = "N",
      description =
          "The changes between two snapshots (${DEFAULT-VALUE}), or a 16th of the number of files if that is more.")
  private int snapshotEvery = CatalogSettings.USUAL_SNAPSHOT_EVERY;

  @Option(
      names = "--replace-after",
      paramLabel = "TIME",
      description =
          "How long a file node is dead before its copies are made elsewhere. Default: 60s.")
  private Duration replaceAfter = CatalogSettings.USUAL_REPLACE_AFTER;

  @Override
  void check() {
    var _ = settings();
  }

  @Override
  void start(GrpcNetwork network, NodeProcess process) {
    process.own(CatalogNode.start(settings(), network, process.environment()));
  }

  private CatalogSettings settings() {
    return new CatalogSettings(advertised(), catalog.members, dataDir)
        .inRack(rack)
        .withListen(listen)
        .withSnapshotEvery(snapshotEvery)
        .withReplaceAfter(replaceAfter)
        .withTimeouts(timeouts.get());
  }
}
