package io.refloat.cli.operations;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.cli.frame.VersionReport;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.UpgradeStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code refloat upgrade}. */
@Command(
    name = "upgrade",
    description = "See how far an upgrade has come, and make it final.",
    footer = "refloat upgrade status",
    subcommands = {UpgradeCommand.Show.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
  @Command(
      name = "status",
      description = "Show the cluster's version, and the versions that each node supports.",
      footer = "refloat upgrade status --json")
  static final class Show extends ClientCommand {
    private record Listed(
        String name, String role, String address, @JsonUnwrapped VersionReport build) {
      static Listed of(UpgradeStatus.Node node) {
        VersionReport version =
            node.hasVersion() ? VersionReport.of(node.getVersion()) : VersionReport.UNKNOWN;
        return new Listed(node.getName(), node.getRole(), node.getAddress(), version);
      }
    }

    private record Report(
        int activeVersion, int targetVersion, List<String> obstacles, List<Listed> nodes) {
      String text() {
        var table = new TextTable("NODE", "ROLE", "ADDRESS", "VERSIONS");
        nodes.forEach(
            node -> table.row(node.name(), node.role(), node.address(), node.build().text()));
        return "%s\n\nThe cluster is at version %d. %s".formatted(table, activeVersion, advice());
      }

      private String advice() {
        if (targetVersion == activeVersion) {
          return "There is nothing to finalize.";
        }
        return obstacles.isEmpty()
            ? "'refloat upgrade finalize --yes' takes it to %d, for good.".formatted(targetVersion)
            : "It cannot go to %d yet:\n  %s"
                .formatted(targetVersion, String.join("\n  ", obstacles));
      }
    }

    @Override
    protected void run(RefloatClient client) {
      UpgradeStatus status = client.admin().upgradeStatus();
      var report =
          new Report(
              status.getActiveVersion(),
              status.getTargetVersion(),
              List.copyOf(status.getObstaclesList()),
              status.getNodesList().stream().map(Listed::of).toList());
      output().result(report, report::text);
    }
  }

  @Command(
      name = "finalize",
      description = {
        "Activate the newest cluster version that the nodes support. No older build can return.",
        "It is refused while only some nodes support that version, and succeeds if there is nothing to do."
      },
      footer = "refloat upgrade finalize --yes")
  static final class Finalize extends OperationCommand {
    @Option(names = "--yes", description = "Confirm that the older build is no longer needed.")
    private boolean confirmed;

    @Override
    OperationRequest request(Admin admin) {
      if (!confirmed) {
        throw CommandFailure.invalid(
            "after this the cluster cannot go back to an older build; confirm with --yes");
      }
      return OperationRequest.finalizeUpgrade();
    }
  }
}
