package io.refloat.fileservice.catalog;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/** Real networks between which a test can cut the cable. A cut is silent, like a paused process. */
public final class Cables {
  private final List<Cut> cuts = new CopyOnWriteArrayList<>();

  private final List<Cut> refusals = new CopyOnWriteArrayList<>();

  private volatile Duration delay = Duration.ZERO;
  private volatile BinaryOperator<Address> names = (_, to) -> to;

  /** Says which calls are lost. */
  public interface Cut {
    boolean loses(Address from, Address to, MethodDescriptor<?, ?> method);
  }

  public void cut(Cut cut) {
    cuts.add(cut);
  }

  /** Like a firewall that rejects connections, rather than dropping their packets. */
  public void refuse(Cut cut) {
    refusals.add(cut);
  }

  public void isolate(Address node) {
    cut((from, to, _) -> from.equals(node) || to.equals(node));
  }

  /** Holds every reply back, as machines that are short of processor time do. */
  public void delay(Duration by) {
    delay = by;
  }

  /** From the caller and the address that it calls, to the machine that this leads to. */
  public void resolveBy(BinaryOperator<Address> nameService) {
    names = nameService;
  }

  public void heal() {
    cuts.clear();
    refusals.clear();
  }

  /** A new network for the node at {@code from}. */
  public Network networkOf(Address from) {
    var real = new GrpcNetwork();
    return new Network() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        if (refusals.stream().anyMatch(cut -> cut.loses(from, to, method))) {
          var refused = new ConnectException("Connection refused");
          return CompletableFuture.failedFuture(
              Status.UNAVAILABLE.withCause(refused).asRuntimeException());
        }
        if (cuts.stream().noneMatch(cut -> cut.loses(from, to, method))) {
          CompletableFuture<R> reply = real.call(names.apply(from, to), method, request, timeout);
          return delay.isZero()
              ? reply
              : reply.thenApplyAsync(
                  value -> value,
                  CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS));
        }
        var lost = new CompletableFuture<R>();
        Environment.system()
            .after(
                timeout,
                () -> lost.completeExceptionally(Status.DEADLINE_EXCEEDED.asRuntimeException()));
        return lost;
      }

      @Override
      public Listener listen(Address address, Routes routes) {
        return real.listen(address, routes);
      }

      @Override
      public VersionGate version() {
        return real.version();
      }

      @Override
      public void bindTo(long clusterId) {
        real.bindTo(clusterId);
      }

      @Override
      public void close() {
        real.close();
      }
    };
  }
}
