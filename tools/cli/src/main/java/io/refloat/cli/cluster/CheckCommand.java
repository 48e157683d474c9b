package io.refloat.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.operations.LossListing;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.CheckReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;

/** {@code refloat check}. */
@Command(
    name = "check",
    description = {
      "Verify the cluster's invariants, and change nothing. It is safe under load and in a recovery.",
      "Shards must cover each table exactly, each with one live owner or a recovery; every file and"
          + " log that they need must exist; no operation may have left anything half done; and the"
          + " coordinators' state must not depend on three disks.",
      "It exits with 1 for a violation, and with 3 if there is none but a caller claims a loss."
    },
    footer = "refloat check")
public final class CheckCommand extends ClientCommand {
  private static final int IN_DOUBT_EXIT_CODE = 3;

  @Override
  protected void run(RefloatClient client) {
    output().progress("checking");
    CheckReply reply = client.admin().check();
    Verdict verdict = Verdict.of(reply);
    var report =
        new Verification(
            verdict == Verdict.SOUND,
            verdict.name().toLowerCase(Locale.ROOT),
            reply.getShards(),
            reply.getFiles(),
            reply.getLiveOperations(),
            List.copyOf(reply.getViolationsList()),
            List.copyOf(reply.getWarningsList()),
            LossListing.of(reply.getLosses()));
    output().result(report, report::text);
    if (verdict == Verdict.VIOLATED) {
      throw new CommandFailure("violations found: " + reply.getFound());
    }
    if (verdict == Verdict.IN_DOUBT) {
      String claimants =
          report.lost().claims().stream()
              .map(LossListing.Claim::reporter)
              .distinct()
              .collect(joining(", "));
      throw new CommandFailure("in doubt: losses are claimed by " + claimants, IN_DOUBT_EXIT_CODE);
    }
  }

  private enum Verdict {
    SOUND,
    /**
     * A true report of a loss looks just like a false one, if its caller could not have written.
     */
    IN_DOUBT,
    VIOLATED;

    static Verdict of(CheckReply reply) {
      if (reply.getFound() > 0) {
        return VIOLATED;
      }
      return reply.getLosses().getClaimsCount() > 0 ? IN_DOUBT : SOUND;
    }
  }

  private record Verification(
      boolean ok,
      String verdict,
      int shards,
      int files,
      int liveOperations,
      List<String> violations,
      List<String> warnings,
      LossListing lost) {
    String text() {
      var lines = new ArrayList<>(violations);
      warnings.forEach(warning -> lines.add("warning: " + warning));
      lines.add(
          "Checked %d shards, and %d files and logs%s"
              .formatted(shards, files, ok ? ": all is well." : "."));
      if (liveOperations > 0) {
        lines.add("Operations are live, so work that is half done was not looked for.");
      }
      if (lost.total() > 0 || !lost.claims().isEmpty()) {
        lines.add("\n" + lost.text(Integer.MAX_VALUE));
      }
      return String.join("\n", lines);
    }
  }
}
