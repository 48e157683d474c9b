package io.refloat.cli.tenants;

import io.refloat.backup.BackupLocation;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.GrantChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.security.Grants;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code refloat grant}. */
@Command(
    name = "grant",
    description = "Let a caller read, write or own the tables that match a pattern. It needs TLS.",
    footer = {
      "refloat grant team-a own 'team-a.*' --backups-in /backups/team-a",
      "refloat grant analyst read team-a.events"
    },
    subcommands = GrantCommand.ListAll.class)
public final class GrantCommand extends RuleCommand {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "CALLER",
      description = "The name in its certificate.")
  private @Nullable String caller;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "LEVEL",
      description = "read, write or own. Each includes those before it.")
  private @Nullable String level;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "PATTERN",
      description = "A table's name, or the beginning of one and a '*'.")
  private @Nullable String pattern;

  @Option(
      names = "--backups-in",
      paramLabel = "WHERE",
      description =
          "The folder or s3://BUCKET/PREFIX in which an owner may make and restore backups. Default: none.")
  private @Nullable String backupsIn;

  @Override
  OperationRequest request() {
    if (caller == null || level == null || pattern == null) {
      throw CommandFailure.invalid(
          "give a caller, a level and a pattern (see 'refloat grant --help')");
    }
    Level chosen =
        Stream.of(Level.READ, Level.WRITE, Level.OWN)
            .filter(it -> Grants.wordFor(it).equals(level))
            .findAny()
            .orElseThrow(
                () -> CommandFailure.invalid("'" + level + "' is none of read, write and own"));
    if (backupsIn == null) {
      return GrantChange.grant(caller, chosen, pattern);
    }
    if (chosen != Level.OWN) {
      throw CommandFailure.invalid("--backups-in is for a grant to own");
    }
    return GrantChange.ownWithBackups(caller, pattern, BackupLocation.parse(backupsIn).text());
  }

  @Override
  List<String> notes(Admin admin) {
    return AccessCommand.unlessEnforced(admin.rules().getRules().getAccess());
  }

  @Command(
      name = "list",
      description = "List the grants. A caller who is no admin or monitor is shown its own.",
      footer = "refloat grant list --json")
  static final class ListAll extends ClientCommand {
    @ParentCommand private @Nullable Object parent;

    private record Listed(String caller, String level, String pattern, @Nullable String backupsIn) {
      static Listed of(Grant grant) {
        return new Listed(
            grant.getCaller(),
            Grants.wordFor(grant.getLevel()),
            grant.getPattern(),
            grant.getBackupsIn().isEmpty() ? null : grant.getBackupsIn());
      }
    }

    @Override
    protected void run(RefloatClient client) {
      if (parent instanceof GrantCommand grant && grant.caller != null) {
        throw CommandFailure.invalid(
            "put -- before the arguments of a grant that has the word 'list'");
      }
      List<Listed> all =
          client.admin().rules().getRules().getAccess().getGrantsList().stream()
              .map(Listed::of)
              .toList();
      var text = new TextTable("CALLER", "LEVEL", "PATTERN", "BACKUPS IN");
      all.forEach(it -> text.row(it.caller, it.level, it.pattern, it.backupsIn));
      output().result(all, text::toString);
    }
  }
}
