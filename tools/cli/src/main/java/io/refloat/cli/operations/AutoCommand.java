package io.refloat.cli.operations;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.Automation;
import io.refloat.protocol.admin.AutomationStatus;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code refloat auto}. */
@Command(
    name = "auto",
    description = "See and switch what the cluster does unasked: balance, split and merge.",
    footer = "refloat auto off balance",
    subcommands = {AutoCommand.Show.class, AutoCommand.On.class, AutoCommand.Off.class})
public final class AutoCommand {
  @Command(
      name = "status",
      description = "Show what is on, and how many operations each has pending.",
      footer = "refloat auto status --json")
  static final class Show extends ClientCommand {
    private record Listed(
        String name, boolean on, boolean offByOperator, boolean offByConfiguration, int pending) {
      static Listed of(AutomationStatus status) {
        return new Listed(
            nameOf(status.getAutomation()),
            !status.getOffByOperator() && !status.getOffByConfiguration(),
            status.getOffByOperator(),
            status.getOffByConfiguration(),
            status.getPending());
      }

      String state() {
        return on ? "on" : offByConfiguration ? "off in the configuration" : "off by an operator";
      }
    }

    @Override
    protected void run(RefloatClient client) {
      List<Listed> all =
          client.admin().status().getAutomationsList().stream().map(Listed::of).toList();
      var text = new TextTable("WHAT", "STATE", "PENDING");
      all.forEach(each -> text.row(each.name(), each.state(), each.pending()));
      output().result(all, text::toString);
    }
  }

  abstract static class Switch extends OperationCommand {
    @Parameters(paramLabel = "WHAT", description = "balance, split or merge.")
    private String what;

    AutomationStatus chosen(Admin admin) {
      return admin.status().getAutomationsList().stream()
          .filter(it -> nameOf(it.getAutomation()).equals(what))
          .findAny()
          .orElseThrow(
              () -> CommandFailure.invalid("'" + what + "' is none of balance, split and merge"));
    }
  }

  @Command(
      name = "on",
      description = "Undo 'refloat auto off'.",
      footer = "refloat auto on balance")
  static final class On extends Switch {
    @Override
    OperationRequest request(Admin admin) {
      AutomationStatus chosen = chosen(admin);
      if (chosen.getOffByConfiguration()) {
        throw CommandFailure.invalid(
            "the coordinator's configuration has it off: remove auto-"
                + nameOf(chosen.getAutomation())
                + " there first");
      }
      return OperationRequest.switchAutomation(chosen.getAutomation(), true);
    }
  }

  @Command(
      name = "off",
      description =
          "Switch one off. That outlasts any restart. Operations that have begun run to their end.",
      footer = "refloat auto off merge")
  static final class Off extends Switch {
    @Override
    OperationRequest request(Admin admin) {
      return OperationRequest.switchAutomation(chosen(admin).getAutomation(), false);
    }
  }

  private static String nameOf(Automation automation) {
    return automation.name().toLowerCase(Locale.ROOT);
  }
}
