package io.refloat.cli.tenants;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Verdict;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.List;

/** Changes the tenants' rules, and returns once every living server goes by them. */
abstract class RuleCommand extends ClientCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);

  private record Changed(long id, String description, List<String> serversBehind) {}

  abstract OperationRequest request();

  /** What the user should know, now that it is done. */
  List<String> notes(Admin admin) {
    return List.of();
  }

  @Override
  protected final void run(RefloatClient client) throws InterruptedException {
    Admin admin = client.admin();
    var done = admin.run(request().withSubmitter(System.getProperty("user.name", "")));
    List<String> behind;
    try {
      behind = awaitServers(admin);
      notes(admin).forEach(output()::note);
    } catch (RefloatException e) {
      throw new CommandFailure(
          "the change is made, but servers may not know it yet: " + e.getMessage(),
          e,
          Verdict.of(e).afterChanges());
    }
    if (!behind.isEmpty()) {
      output()
          .note(
              "These servers go by the old rules until they hear of the change, or are evicted: "
                  + String.join(", ", behind));
    }
    output()
        .result(
            new Changed(done.getId(), done.getDescription(), behind),
            () -> "Done: " + done.getDescription() + ".");
  }

  private static List<String> awaitServers(Admin admin) throws InterruptedException {
    Environment environment = Environment.system();
    long start = environment.nanos();
    List<String> behind = admin.rules().getServersBehindList();
    while (!behind.isEmpty() && environment.since(start).compareTo(PATIENCE) < 0) {
      environment.sleep(POLL);
      behind = admin.rules().getServersBehindList();
    }
    return behind;
  }
}
