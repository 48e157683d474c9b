package io.refloat.drill.restart;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The real network, except that a call to a port of this same object goes straight to its handler.
 */
final class InProcessNetwork implements Network {
  private final Network real = new GrpcNetwork();
  private final Map<Address, Map<String, Routes.Route<?, ?>>> served = new ConcurrentHashMap<>();

  @Override
  @SuppressWarnings("unchecked") // a method's name decides the types of its messages
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    var route =
        (Routes.Route<Q, R>) served.getOrDefault(to, Map.of()).get(method.getFullMethodName());
    if (route == null) {
      return real.call(to, method, request, timeout);
    }
    return route
        .answer(request)
        .exceptionallyCompose(
            why -> CompletableFuture.failedFuture(route.statusOf(why).asRuntimeException()));
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    Listener port = real.listen(address, routes);
    var byMethod = new HashMap<String, Routes.Route<?, ?>>();
    routes.all().forEach(route -> byMethod.put(route.method().getFullMethodName(), route));
    served.put(port.address(), byMethod);
    return new Listener() {
      @Override
      public Address address() {
        return port.address();
      }

      @Override
      public void close() {
        served.remove(address());
        port.close();
      }
    };
  }

  @Override
  public void close() {
    real.close();
  }
}
