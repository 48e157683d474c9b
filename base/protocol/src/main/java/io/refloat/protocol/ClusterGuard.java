package io.refloat.protocol;

import com.google.common.primitives.Longs;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clusters apart. Addresses are used again, and the names of nodes and the numbers of shards
 * and incarnations are the same in every cluster, so a stranger's answer would be believed. Each
 * call therefore names its caller's cluster in a header, and any other cluster's process refuses
 * it. This guards against slips, and not against an attacker.
 */
final class ClusterGuard implements ServerInterceptor {
  private static final Logger log = LoggerFactory.getLogger(ClusterGuard.class);
  private static final Metadata.Key<String> CLUSTER =
      Metadata.Key.of("refloat-cluster", Metadata.ASCII_STRING_MARSHALLER);

  private final ClusterBinding binding = new ClusterBinding();
  private volatile boolean closedUntilBound;
  private volatile long lastRefused = ClusterBinding.UNKNOWN;

  void bindTo(long clusterId) {
    binding.bindTo(clusterId);
  }

  long cluster() {
    return binding.id();
  }

  void refuseUntilBound() {
    closedUntilBound = true;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    long callers = idIn(headers);
    long own = binding.id();
    if (callers == ClusterBinding.UNKNOWN
        || callers == own
        || (own == ClusterBinding.UNKNOWN && !closedUntilBound)) {
      return next.startCall(call, headers);
    }
    if (own != ClusterBinding.UNKNOWN && callers != lastRefused) {
      lastRefused = callers;
      log.warn(
          "This process of cluster {} refuses {}, which is of cluster {}",
          own,
          call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
          callers);
    }
    var trailers = new Metadata();
    trailers.put(CLUSTER, Long.toString(own));
    call.close(
        Status.PERMISSION_DENIED.withDescription("this process is not of cluster " + callers),
        trailers);
    return new ServerCall.Listener<>() {};
  }

  /** For the channel to {@code peer}. */
  ClientInterceptor callsTo(Address peer) {
    return new Caller(peer);
  }

  private static long idIn(Metadata metadata) {
    String text = metadata.get(CLUSTER);
    Long id = text == null ? null : Longs.tryParse(text);
    return id == null ? ClusterBinding.UNKNOWN : id;
  }

  private final class Caller implements ClientInterceptor {
    private final Address peer;
    private volatile long lastComplainedOf = ClusterBinding.UNKNOWN;

    Caller(Address peer) {
      this.peer = peer;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          if (binding.id() != ClusterBinding.UNKNOWN) {
            headers.put(CLUSTER, Long.toString(binding.id()));
          }
          super.start(explaining(listener), headers);
        }
      };
    }

    private <R> ClientCall.Listener<R> explaining(ClientCall.Listener<R> listener) {
      return new SimpleForwardingClientCallListener<>(listener) {
        @Override
        public void onClose(Status status, Metadata trailers) {
          boolean refused = !status.isOk() && trailers.containsKey(CLUSTER);
          super.onClose(refused ? refusalBy(idIn(trailers)) : status, trailers);
        }
      };
    }

    private Status refusalBy(long theirs) {
      var refusal = new WrongClusterException(peer, theirs, binding.id());
      if (theirs != ClusterBinding.UNKNOWN && theirs != lastComplainedOf) {
        lastComplainedOf = theirs;
        log.warn("{}", refusal.getMessage());
      }
      return refusal.toStatus();
    }
  }
}
