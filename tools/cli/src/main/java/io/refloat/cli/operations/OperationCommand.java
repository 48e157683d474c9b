package io.refloat.cli.operations;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.admin.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that submits one operation, and waits for its end unless told not to. */
abstract class OperationCommand extends ClientCommand {

  @Option(names = "--no-wait", order = 901, description = "Print the operation's id, and return.")
  private boolean noWait;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      order = 902,
      description = "Roll back unless committed within this time, such as 30s or 2h.")
  private @Nullable Duration deadline;

  @Option(
      names = "--token",
      paramLabel = "TEXT",
      order = 903,
      description = "Makes it safe to repeat the command within a day: one token is one operation.")
  private @Nullable String token;

  abstract OperationRequest request(Admin admin) throws IOException;

  /** What the user should know of a request that was accepted. */
  List<String> notes() {
    return List.of();
  }

  /** Called if the operation was awaited, and has completed. */
  void completed(Admin admin, long id) {}

  @Override
  protected final void run(RefloatClient client) throws IOException {
    OperationRequest request =
        request(client.admin()).withSubmitter(System.getProperty("user.name", ""));
    request = token == null ? request : request.withToken(token);
    long id = client.admin().submit(deadline == null ? request : request.withDeadline(deadline));
    if (noWait) {
      output().result(Map.of("id", id), () -> Long.toString(id));
    } else {
      Waiting.until(Operation.State.COMPLETED, client.admin(), id, output());
      completed(client.admin(), id);
    }
    notes().forEach(output()::note);
  }
}
