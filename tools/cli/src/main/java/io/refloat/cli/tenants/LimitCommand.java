package io.refloat.cli.tenants;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.client.Admin;
import io.refloat.client.LimitChange;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.usage.TopLine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat limit}. */
@Command(
    name = "limit",
    description = "Limit a caller's rates or a table's space, or pause a caller.",
    footer = "refloat limit set team-a --write 5MB/s",
    subcommands = {
      LimitCommand.SetLimit.class,
      LimitListing.class,
      LimitCommand.Remove.class,
      LimitCommand.Pause.class,
      LimitCommand.Resume.class
    })
public final class LimitCommand {
  private static final String CALLER =
      "Its certificate's name or, without TLS, the name that its client gives. '' is all that give none.";

  private static final int MOST_IN_TOP = 500;

  /** A slip in the name, or a pattern, would otherwise pass for having stopped a flood. */
  private static List<String> unlessSeen(String caller, Admin admin) {
    List<TopLine> seen = admin.top(Duration.ofMinutes(15), MOST_IN_TOP).getCallersList();
    return seen.size() == MOST_IN_TOP || seen.stream().anyMatch(it -> it.getCaller().equals(caller))
        ? List.of()
        : List.of("'refloat top' has seen no caller of exactly that name of late.");
  }

  /** Of a caller or of a table. */
  abstract static class OfEither extends RuleCommand {
    @Parameters(arity = "0..1", paramLabel = "CALLER", description = CALLER)
    @Nullable String caller;

    @Option(
        names = "--table",
        paramLabel = "TABLE",
        description = "In place of a caller. 'team-a.*' is all such tables together.")
    @Nullable String table;

    abstract OperationRequest ofCaller(String name);

    abstract OperationRequest ofTable(String name);

    @Override
    final OperationRequest request() {
      if (caller != null && table == null) {
        return ofCaller(caller);
      }
      if (table != null && caller == null) {
        return ofTable(table);
      }
      throw CommandFailure.invalid("name either a caller or, with --table, a table");
    }
  }

  @Command(
      name = "set",
      description =
          "Set limits across the whole cluster. Those not named stay as they are, and 'none' removes one.",
      footer = {
        "refloat limit set team-a --write 5MB/s --examine 1M/s --priority low",
        "refloat limit set --table metrics --space 2TB"
      })
  static final class SetLimit extends OfEither {
    @Option(
        names = "--write",
        paramLabel = "RATE",
        converter = Quantities.BytesPerSecond.class,
        description = "Bytes of changes and bulk loads, such as 5MB/s.")
    private @Nullable Long write;

    @Option(
        names = "--examine",
        paramLabel = "RATE",
        converter = Quantities.PerSecond.class,
        description = "Cells that gets and scans examine, such as 1M/s.")
    private @Nullable Long examine;

    @Option(
        names = "--priority",
        paramLabel = "low|normal",
        description = "At low priority it gets a small share of a busy server.")
    private @Nullable String priority;

    @Option(
        names = "--space",
        paramLabel = "SIZE",
        converter = Quantities.Bytes.class,
        description = "For a table: its bytes, counting one copy, such as 2TB.")
    private @Nullable Long space;

    @Override
    OperationRequest ofCaller(String name) {
      if (space != null || !namesCallersLimit()) {
        throw CommandFailure.invalid("a caller's limits are --write, --examine and --priority");
      }
      if (priority != null && !List.of("low", "normal").contains(priority)) {
        throw CommandFailure.invalid("'" + priority + "' is neither low nor normal");
      }
      LimitChange change = LimitChange.of(name);
      change = write == null ? change : change.writeBytesPerSecond(write);
      change = examine == null ? change : change.examinedCellsPerSecond(examine);
      return (priority == null ? change : change.lowPriority(priority.equals("low"))).request();
    }

    @Override
    OperationRequest ofTable(String name) {
      if (space == null || namesCallersLimit()) {
        throw CommandFailure.invalid("a table's one limit is --space");
      }
      return LimitChange.space(name, space);
    }

    /** A mistyped name would otherwise pass unnoticed. */
    @Override
    List<String> notes(Admin admin) {
      String name = table;
      if (name == null) {
        return unlessSeen(Objects.requireNonNull(caller), admin);
      }
      return name.endsWith("*") || admin.tables().stream().anyMatch(it -> it.name().equals(name))
          ? List.of()
          : List.of("There is no table '" + name + "' yet.");
    }

    private boolean namesCallersLimit() {
      return write != null || examine != null || priority != null;
    }
  }

  @Command(
      name = "remove",
      description = "Remove all of a caller's limits and end its pause, or remove a table's limit.",
      footer = "refloat limit remove team-a")
  static final class Remove extends OfEither {
    @Override
    OperationRequest ofCaller(String name) {
      return LimitChange.removeAll(name);
    }

    @Override
    OperationRequest ofTable(String name) {
      return LimitChange.space(name, LimitChange.NONE);
    }
  }

  /** With neither option, it is of both. */
  abstract static class OfPause extends RuleCommand {
    @Parameters(paramLabel = "CALLER", description = CALLER)
    String caller;

    @Option(names = "--reads", description = "Only its gets and scans.")
    private boolean reads;

    @Option(names = "--writes", description = "Only its changes and bulk loads.")
    private boolean writes;

    OperationRequest pausing(boolean isPaused) {
      LimitChange change = LimitChange.of(caller);
      change = reads || !writes ? change.readsPaused(isPaused) : change;
      return (writes || !reads ? change.writesPaused(isPaused) : change).request();
    }
  }

  @Command(
      name = "pause",
      description = "Have a caller's reads and writes fail at once, with an error that says why.",
      footer = "refloat limit pause team-a --reads")
  static final class Pause extends OfPause {
    @Override
    OperationRequest request() {
      return pausing(true);
    }

    @Override
    List<String> notes(Admin admin) {
      return unlessSeen(caller, admin);
    }
  }

  @Command(
      name = "resume",
      description = "End a caller's pause. Its other limits stay.",
      footer = "refloat limit resume team-a")
  static final class Resume extends OfPause {
    @Override
    OperationRequest request() {
      return pausing(false);
    }
  }
}
