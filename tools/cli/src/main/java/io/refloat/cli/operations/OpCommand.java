package io.refloat.cli.operations;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.Operation;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat op}. */
@Command(
    name = "op",
    description = "Follow and cancel operations. Each ends as completed or rolled_back.",
    footer = "refloat op list",
    subcommands = {
      OpCommand.ListAll.class,
      OpCommand.Show.class,
      OpCommand.Wait.class,
      OpCommand.Cancel.class
    })
public final class OpCommand {
  @Command(
      name = "list",
      description = "List the operations that are live or have lately ended.",
      footer = "refloat op list --live")
  static final class ListAll extends ClientCommand {
    @Option(names = "--live", description = "Only those that have not ended.")
    private boolean onlyLive;

    @Override
    protected void run(RefloatClient client) {
      List<OperationView> all =
          client.admin().operations(onlyLive).stream().map(OperationView::of).toList();
      var text = new TextTable("ID", "STATE", "OPERATION", "STEP", "BY");
      all.forEach(
          each ->
              text.row(each.id(), each.state(), each.description(), each.step(), each.submitter()));
      output().result(all, text::toString);
    }
  }

  @Command(
      name = "show",
      description = "Show where an operation stands, what it waits for, or why it rolled back.",
      footer = "refloat op show 17")
  static final class Show extends ClientCommand {
    @Parameters(paramLabel = "ID")
    private long id;

    @Override
    protected void run(RefloatClient client) {
      WaitChain chain = WaitChain.of(client.admin(), id);
      output().result(chain, chain::text);
    }
  }

  @Command(
      name = "wait",
      description = "Wait until an operation has ended, and fail if it rolled back.",
      footer = "refloat op wait 17")
  static final class Wait extends ClientCommand {
    @Parameters(paramLabel = "ID")
    private long id;

    @Override
    protected void run(RefloatClient client) {
      Waiting.until(Operation.State.COMPLETED, client.admin(), id, output());
    }
  }

  @Command(
      name = "cancel",
      description = "Roll an operation back, unless it is past its commit point.",
      footer = "refloat op cancel 17")
  static final class Cancel extends ClientCommand {
    @Parameters(paramLabel = "ID")
    private long id;

    @Override
    protected void run(RefloatClient client) {
      if (!client.admin().cancel(id)) {
        throw CommandFailure.invalid(
            "operation " + id + " is past the point where it can be cancelled");
      }
      Waiting.until(Operation.State.ROLLED_BACK, client.admin(), id, output());
    }
  }
}
