package io.refloat.protocol;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.refloat.environment.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Which methods may go by lanes, and how a port serves them there. */
final class LaneMethods {
  /** By name, so that a client need not load their classes. */
  private static final String APPEND = "refloat.files.Copies/Append";

  /** Its handler answers at once, so answers are in the order of the requests. */
  private static final String CONFIRM = "refloat.files.Copies/Confirm";

  private LaneMethods() {}

  /** Whether it is a unary method whose calls take a lane whenever one stands. */
  static boolean isQuestion(MethodDescriptor<?, ?> method) {
    return CONFIRM.equals(method.getFullMethodName());
  }

  /** Those of a port's methods. Only a file node has any. */
  static List<LaneMethod<?, ?>> among(
      Routes routes,
      List<ServerServiceDefinition> streaming,
      RequestMemory memory,
      Metrics metrics) {
    var found = new ArrayList<LaneMethod<?, ?>>();
    for (ServerServiceDefinition service : streaming) {
      ServerMethodDefinition<?, ?> append = service.getMethod(APPEND);
      if (append != null) {
        RequestScreen<?> screen = RequestScreen.of(append.getMethodDescriptor(), memory);
        found.add(new LaneMethod<>(append, screen::requireRoomFor));
      }
    }
    for (Routes.Route<?, ?> route : routes.all()) {
      if (isQuestion(route.method())) {
        // A lane takes only short questions, and answers each before it reads the next.
        found.add(new LaneMethod<>(answering(route, metrics), request -> {}));
      }
    }
    return found;
  }

  private static <Q, R> ServerMethodDefinition<Q, R> answering(
      Routes.Route<Q, R> route, Metrics metrics) {
    var meter = new CallMeter<>(route, metrics);
    return ServerMethodDefinition.create(
        route.method(),
        (call, headers) ->
            new ServerCall.Listener<>() {
              @Override
              public void onMessage(Q request) {
                answer(route, meter, request, call);
              }

              @Override
              public void onHalfClose() {
                call.close(Status.OK, new Metadata());
              }
            });
  }

  private static <Q, R> void answer(
      Routes.Route<Q, R> route, CallMeter<Q, R> meter, Q request, ServerCall<Q, R> call) {
    long began = System.nanoTime();
    CompletableFuture<R> reply = route.answer(request);
    if (!reply.isDone()) {
      throw new IllegalStateException(route.method().getFullMethodName() + " must answer at once");
    }
    try {
      call.sendMessage(reply.join());
      meter.ended(System.nanoTime() - began, null);
    } catch (CompletionException e) {
      call.close(route.statusOf(e), new Metadata());
      meter.ended(System.nanoTime() - began, e);
    }
  }
}
