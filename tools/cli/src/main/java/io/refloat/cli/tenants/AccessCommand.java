package io.refloat.cli.tenants;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.GrantChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.access.AccessRules;
import io.refloat.protocol.access.AccessStatus;
import io.refloat.protocol.access.Denial;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.text.TextLines;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code refloat access}. */
@Command(
    name = "access",
    description = "See who lacks a grant, and enforce grants.",
    footer = "refloat access status",
    subcommands = {
      AccessCommand.Show.class,
      AccessCommand.Enforce.class,
      AccessCommand.Relax.class
    })
public final class AccessCommand {
  static List<String> unlessEnforced(AccessRules rules) {
    return rules.getEnforced()
        ? List.of()
        : List.of("Reads and writes need no grant until 'refloat access enforce'.");
  }

  @Command(
      name = "status",
      description =
          "Show whether grants are enforced, and who has asked for what they do not allow.",
      footer = "refloat access status --json")
  static final class Show extends ClientCommand {
    private record Shown(
        boolean enforced,
        boolean tls,
        int grants,
        List<Lack> denials,
        List<String> silentServers) {}

    /** {@code table} is null for the rest of a caller's tables. */
    private record Lack(
        String caller, String needs, @Nullable String table, long requests, String last) {
      static Lack of(Denial denial) {
        return new Lack(
            denial.getCaller(),
            Grants.wordFor(denial.getNeeds()),
            denial.getTable().isEmpty() ? null : denial.getTable(),
            denial.getRequests(),
            Instant.EPOCH.plus(denial.getLastMicros(), ChronoUnit.MICROS).toString());
      }
    }

    @Override
    protected void run(RefloatClient client) {
      AccessStatus status = client.admin().accessStatus();
      var shown =
          new Shown(
              status.getEnforced(),
              status.getHasTls(),
              status.getGrants(),
              status.getDenialsList().stream().map(Lack::of).toList(),
              status.getSilentServersList());
      if (!shown.silentServers.isEmpty()) {
        output()
            .note(
                "The counts of these servers are missing: "
                    + String.join(", ", shown.silentServers));
      }
      output().result(shown, () -> textOf(shown));
    }

    private static String textOf(Shown shown) {
      if (!shown.tls) {
        return "The cluster has no TLS, so anybody may do anything.";
      }
      String head =
          "Grants: %d, %s. ".formatted(shown.grants, shown.enforced ? "enforced" : "not enforced");
      if (shown.denials.isEmpty()) {
        return head + "They allow every request that the running nodes have had.";
      }
      var text = new TextTable("CALLER", "NEEDS", "TABLE", "REQUESTS", "LAST");
      shown.denials.forEach(
          it ->
              text.row(
                  TextLines.visible(it.caller),
                  it.needs,
                  it.table == null ? "(others)" : TextLines.visible(it.table),
                  it.requests,
                  it.last));
      return head + (shown.enforced ? "These are refused:\n" : "These would be refused:\n") + text;
    }
  }

  @Command(
      name = "enforce",
      description = "Refuse reads and writes that no grant allows. Admins never need one.",
      footer = "refloat access enforce --yes")
  static final class Enforce extends RuleCommand {
    @Option(
        names = "--yes",
        description = "Confirm that those whom 'refloat access status' lists are to be refused.")
    private boolean confirmed;

    @Override
    OperationRequest request() {
      if (!confirmed) {
        throw CommandFailure.invalid(
            "this refuses all that 'refloat access status' lists; confirm with --yes");
      }
      return GrantChange.enforce(true);
    }

    @Override
    List<String> notes(Admin admin) {
      return List.of(
          "'refloat access status' shows who is refused, and 'refloat access relax' undoes this.");
    }
  }

  @Command(
      name = "relax",
      description = "Serve reads and writes without a grant again, and only count them.",
      footer = "refloat access relax --yes")
  static final class Relax extends RuleCommand {
    @Option(
        names = "--yes",
        description = "Confirm that every table is to be open to every role that reads or writes.")
    private boolean confirmed;

    @Override
    OperationRequest request() {
      if (!confirmed) {
        throw CommandFailure.invalid(
            "this opens every table to every caller whose role allows it; confirm with --yes");
      }
      return GrantChange.enforce(false);
    }
  }
}
