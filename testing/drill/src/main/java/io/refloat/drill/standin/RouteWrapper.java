package io.refloat.drill.standin;

import io.refloat.protocol.Routes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Comes between a port and all of its handlers. */
public interface RouteWrapper {
  <Q, R> CompletableFuture<R> answer(Routes.Route<Q, R> route, Q request);

  static Routes wrap(Routes routes, RouteWrapper wrapper) {
    var wrapped = new Routes();
    routes.all().forEach(route -> add(wrapped, route, wrapper));
    return wrapped;
  }

  private static <Q, R> void add(Routes to, Routes.Route<Q, R> route, RouteWrapper wrapper) {
    Function<Q, CompletableFuture<R>> handler = request -> wrapper.answer(route, request);
    if (route.hasRoom() == null) {
      to.add(route.method(), route.arrivingBytes(), handler);
    } else {
      to.add(route.method(), route.arrivingBytes(), route.hasRoom(), handler);
    }
  }
}
