package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RoutesTest {
  @Test
  void callsThatBlockCannotPileUpWithoutEnd() {
    var reply = new CompletableFuture<LocateReply>();
    var routes =
        new Routes()
            .addBlocking(AdminGrpc.getLocateMethod(), Environment.system(), request -> reply.get());
    @SuppressWarnings("unchecked")
    var route = (Routes.Route<LocateRequest, LocateReply>) routes.all().iterator().next();
    Supplier<CompletableFuture<?>> call = () -> route.answer(LocateRequest.getDefaultInstance());
    for (int i = 0; i < Routes.MOST_BLOCKED; i++) {
      assertThat(call.get()).isNotDone();
    }

    assertThat(call.get()).isCompletedExceptionally();

    reply.complete(LocateReply.getDefaultInstance());
    await().until(() -> !call.get().isCompletedExceptionally());
  }
}
