package io.refloat.cli.catalog;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code refloat catalog}. */
@Command(
    name = "catalog",
    description = "Look at or change the members of the file service's catalog.",
    footer = "refloat catalog status",
    subcommands = {
      CatalogGroupCommand.Status.class,
      CatalogGroupCommand.Replace.class,
      CatalogGroupCommand.Add.class,
      CatalogGroupCommand.Remove.class
    })
public final class CatalogGroupCommand {
  /** Does something with the catalog, and then shows its status. */
  abstract static class WithCatalog extends CatalogSubcommand {
    void change(CatalogClient catalog) {}

    final void changeMembers(CatalogClient catalog, List<Address> leaving, List<Address> joining) {
      // The catalog cannot tell a mistyped OLD from the repeat of a change that is done.
      List<String> members =
          catalog.status(PATIENCE).getMembersList().stream()
              .map(CatalogStatus.Member::getAddress)
              .toList();
      for (Address member : leaving) {
        if (!members.contains(member.toString())) {
          throw new CommandFailure(member + " is not a member; the members are " + members);
        }
      }
      output().progress("waiting for the members to catch up");
      try {
        catalog.changeMembers(leaving, joining, Duration.ofSeconds(30));
      } catch (StorageException e) {
        throw new StorageException(
            e.reason(),
            e.getMessage()
                + ". The change may still be made while the new members get on: see 'refloat catalog status'",
            e);
      }
    }

    @Override
    final void run(CatalogClient catalog) {
      change(catalog);
      Report report = Report.of(catalog.status(PATIENCE));
      output().result(report, report::text);
    }
  }

  @Command(
      name = "status",
      description = "Show the members, and how much is left to repair.",
      footer = "refloat catalog status --catalog a:7100,b:7100,c:7100")
  static final class Status extends WithCatalog {}

  @Command(
      name = "replace",
      description = {
        "Put a new member in the place of one that is gone for good.",
        "First start the new one with an empty disk, and with itself in place of the old one in"
            + " --catalog. Running nodes learn of it by themselves; give it to those started later.",
        "A new machine at the old address needs no command: just start it."
      },
      footer = "refloat catalog replace c:7100 d:7100 --catalog a:7100,b:7100")
  static final class Replace extends WithCatalog {
    @Parameters(index = "0", paramLabel = "OLD", description = "HOST:PORT of the one that leaves.")
    private Address leaving;

    @Parameters(index = "1", paramLabel = "NEW", description = "HOST:PORT of the one that joins.")
    private Address joining;

    @Override
    void change(CatalogClient catalog) {
      changeMembers(catalog, List.of(leaving), List.of(joining));
    }
  }

  @Command(
      name = "add",
      description = {
        "Grow the catalog to 5, 7 or 9 members, while it serves. Add fewer than it has.",
        "First start each new one with an empty disk, and with the old members and itself in"
            + " --catalog. Running nodes learn of them by themselves; give them to those started later."
      },
      footer = "refloat catalog add d:7100 e:7100 --catalog a:7100,b:7100,c:7100")
  static final class Add extends WithCatalog {
    @Parameters(arity = "1..*", paramLabel = "NEW", description = "HOST:PORT of those that join.")
    private List<Address> joining;

    @Override
    void change(CatalogClient catalog) {
      changeMembers(catalog, List.of(), joining);
    }
  }

  @Command(
      name = "remove",
      description = {
        "Shrink the catalog to 3, 5 or 7 members, while it serves.",
        "All that stay must be running. Afterwards stop those that have left, and take them out of"
            + " --catalog for nodes that are started later."
      },
      footer = "refloat catalog remove d:7100 e:7100 --catalog a:7100,b:7100,c:7100")
  static final class Remove extends WithCatalog {
    @Parameters(arity = "1..*", paramLabel = "OLD", description = "HOST:PORT of those that leave.")
    private List<Address> leaving;

    @Override
    void change(CatalogClient catalog) {
      changeMembers(catalog, leaving, List.of());
    }
  }

  private record Member(String address, String state) {
    static Member of(CatalogStatus.Member member) {
      String state = member.getAlive() ? "follower" : "down";
      return new Member(member.getAddress(), member.getLeader() ? "leader" : state);
    }
  }

  private record Report(List<Member> members, long names, long underReplicated, boolean surveying) {
    static Report of(CatalogStatus status) {
      return new Report(
          status.getMembersList().stream().map(Member::of).toList(),
          status.getNames(),
          status.getUnderReplicated(),
          status.getSurveying());
    }

    String text() {
      return members.stream()
              .map(member -> member.address() + "  " + member.state() + "\n")
              .collect(Collectors.joining())
          + "%d files and logs; %s%d files or log segments lack a copy."
              .formatted(names, surveying ? "at least " : "", underReplicated);
    }
  }
}
