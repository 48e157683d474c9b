package io.refloat.cli.cluster;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.operations.LossListing;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.CheckReply;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code refloat check}. */
@Command(
    name = "check",
    description = {
      "Verify the cluster's invariants, and change nothing. It is safe under load and in a recovery.",
      "Shards must cover each table exactly, each with one live owner or a recovery; every file and"
          + " log that they need must exist; and no operation may have left anything half done."
    },
    footer = "refloat check")
public final class CheckCommand extends ClientCommand {
  @Override
  protected void run(RefloatClient client) {
    output().progress("checking");
    CheckReply reply = client.admin().check();
    var report =
        new Verification(
            reply.getFound() == 0,
            reply.getShards(),
            reply.getFiles(),
            reply.getLiveOperations(),
            List.copyOf(reply.getViolationsList()),
            LossListing.of(reply.getLosses()));
    output().result(report, report::text);
    if (!report.ok()) {
      throw new CommandFailure("violations found: " + reply.getFound());
    }
  }

  private record Verification(
      boolean ok,
      int shards,
      int files,
      int liveOperations,
      List<String> violations,
      LossListing lost) {
    String text() {
      var lines = new ArrayList<>(violations);
      lines.add(
          "Checked %d shards, and %d files and logs%s"
              .formatted(shards, files, ok ? ": all is well." : "."));
      if (liveOperations > 0) {
        lines.add("Operations are live, so work that is half done was not looked for.");
      }
      if (lost.total() > 0) {
        lines.add("\n" + lost.text(Integer.MAX_VALUE));
      }
      return String.join("\n", lines);
    }
  }
}
