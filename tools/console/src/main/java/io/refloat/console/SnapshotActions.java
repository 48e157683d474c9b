package io.refloat.console;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.refloat.protocol.admin.SubmitRequest;
import java.util.function.UnaryOperator;

/** What the page of snapshots can submit. Nothing that cannot be undone is among it. */
final class SnapshotActions {
  private SnapshotActions() {}

  /** {@code parameter} gives the empty text for one that is absent. The coordinator checks them. */
  static SubmitRequest.Builder request(UnaryOperator<String> parameter) {
    var request =
        SubmitRequest.newBuilder()
            .setToken(parameter.apply("token"))
            .setTable(parameter.apply("table"));
    String name = parameter.apply("snapshot");
    switch (parameter.apply("action")) {
      case "create" -> request.getCreateSnapshotBuilder().setName(name);
      case "clone" -> request.getCloneTableBuilder().setName(name);
      case "restore" -> request.getRestoreSnapshotBuilder().setName(name);
      default ->
          throw new HttpFailure(
              HttpResponseStatus.BAD_REQUEST, "the action must be create, clone or restore");
    }
    return request;
  }
}
