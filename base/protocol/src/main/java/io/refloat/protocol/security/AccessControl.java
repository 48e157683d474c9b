package io.refloat.protocol.security;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.refloat.environment.Metrics;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link AccessPolicy} to every call on a TLS port, before any of its request is
 * parsed. The caller's certificate is read once for each connection.
 */
public final class AccessControl extends ServerTransportFilter implements ServerInterceptor {
  private static final Logger log = LoggerFactory.getLogger(AccessControl.class);
  private static final Attributes.Key<CertificateHolder> PEER = Attributes.Key.create("peer");
  private static final Attributes.Key<AtomicBoolean> LOGGED = Attributes.Key.create("logged");
  private static final Context.Key<CertificateHolder> CALLER = Context.key("caller");

  private final Metrics.Counter denied;

  public AccessControl(Metrics metrics) {
    denied = deniedCounter(metrics);
  }

  /** For whatever else checks a role. */
  public static Metrics.Counter deniedCounter(Metrics metrics) {
    return metrics.counter(
        "refloat_access_denied_total", "Calls that the caller's role or grants forbid.");
  }

  /** Whose call this thread has just been handed. Without TLS nobody knows. */
  public static Optional<CertificateHolder> caller() {
    return Optional.ofNullable(CALLER.get());
  }

  /** For a network without TLS that stands in for one: hands over a call of {@code peer}. */
  public static void handOverFrom(CertificateHolder peer, Runnable call) {
    Context.current().withValue(CALLER, peer).run(call);
  }

  /** Whether that {@link #caller} may do all that a role may. Without TLS anybody may. */
  public static boolean callerHas(AccessRole role) {
    return caller().map(it -> it.role().includes(role)).orElse(true);
  }

  /** Tells callers apart as well as can be, for sharing out room: by certificate and machine. */
  public static String whoMakes(ServerCall<?, ?> call) {
    Attributes connection = call.getAttributes();
    return connection.get(PEER)
        + (connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR) instanceof InetSocketAddress from
            ? " at " + from.getHostString()
            : "");
  }

  /** The holder of a connection's certificate. */
  public static Optional<CertificateHolder> peerOf(Attributes connection) {
    return Optional.ofNullable(connection.get(PEER));
  }

  /** For a log: the holder of the certificate, if there is one, and the address. */
  public static String describePeerOf(Attributes connection) {
    CertificateHolder peer = connection.get(PEER);
    return (peer == null ? "" : peer + " at ") + connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
  }

  @Override
  public Attributes transportReady(Attributes connection) {
    Attributes.Builder known = connection.toBuilder().set(LOGGED, new AtomicBoolean());
    Optional.ofNullable(connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
        .flatMap(CertificateHolder::peerOf)
        .ifPresent(peer -> known.set(PEER, peer));
    return known.build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String method = call.getMethodDescriptor().getFullMethodName();
    AccessRole needed = AccessPolicy.leastRoleFor(method);
    CertificateHolder peer = call.getAttributes().get(PEER);
    if (peer != null && peer.role().includes(needed)) {
      return Contexts.interceptCall(Context.current().withValue(CALLER, peer), call, headers, next);
    }
    String why =
        "permission denied: %s needs the role %s, and the certificate %s"
            .formatted(method, needed.label(), peer == null ? "has none" : "is of " + peer);
    denied.increment();
    AtomicBoolean logged = call.getAttributes().get(LOGGED);
    if (logged != null && !logged.getAndSet(true)) {
      log.warn("To {}, {}", call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR), why);
    }
    call.close(Status.PERMISSION_DENIED.withDescription(why), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
