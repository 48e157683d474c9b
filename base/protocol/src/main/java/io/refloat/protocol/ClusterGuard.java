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
import io.refloat.environment.VersionGate;
import io.refloat.protocol.greeting.LaneGreeting;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clusters apart. Addresses are used again, and the names of nodes and the numbers of shards
 * and incarnations are the same in every cluster, so a stranger's answer would be believed. Each
 * call therefore names its caller's cluster in a header, and any other cluster's process refuses
 * it. Another header has the caller's {@link PeerVersion}, which keeps builds apart that must not
 * mix. This guards against slips, and not against an attacker.
 */
final class ClusterGuard implements ServerInterceptor {
  private static final Logger log = LoggerFactory.getLogger(ClusterGuard.class);
  private static final Metadata.Key<String> CLUSTER = key("refloat-cluster");
  static final Metadata.Key<String> VERSIONS = key("refloat-versions");

  /**
   * A node of a build without versions would ignore them, and every field that it does not know.
   * But it refuses a caller of another cluster. So a caller that states its versions puts {@link
   * #NO_CLUSTER} where such a node looks, and its cluster here.
   */
  private static final Metadata.Key<String> VERSIONED_CLUSTER = key("refloat-versioned-cluster");

  private static final String NO_CLUSTER = "-1";

  private final ClusterBinding binding = new ClusterBinding();
  private final VersionGate version;
  private volatile boolean closedUntilBound;
  private volatile long lastRefused = ClusterBinding.UNKNOWN;

  ClusterGuard(VersionGate version) {
    this.version = version;
  }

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
    long callers = idIn(headers, headers.containsKey(VERSIONS) ? VERSIONED_CLUSTER : CLUSTER);
    long own = binding.id();
    if (mayCall(callers, own)) {
      return PeerVersion.of(version)
          .objectionTo(
              PeerVersion.parse(headers.get(VERSIONS)),
              call.getMethodDescriptor().getFullMethodName())
          // With no trailer of a cluster, a build without versions shows this text to its user.
          .map(why -> refuse(call, Status.FAILED_PRECONDITION.withDescription(why), new Metadata()))
          .orElseGet(() -> next.startCall(call, headers));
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
    return refuse(
        call,
        Status.PERMISSION_DENIED.withDescription("this process is not of cluster " + callers),
        trailers);
  }

  private boolean mayCall(long callers, long own) {
    return callers == ClusterBinding.UNKNOWN
        || callers == own
        || (own == ClusterBinding.UNKNOWN && !closedUntilBound);
  }

  /** What a lane says in place of the headers. */
  LaneGreeting greetingFor(String method) {
    return LaneGreeting.newBuilder()
        .setMethod(method)
        .setCluster(binding.id())
        .setVersions(PeerVersion.of(version).toHeader())
        .build();
  }

  boolean admits(LaneGreeting lane) {
    return mayCall(lane.getCluster(), binding.id())
        && PeerVersion.of(version)
            .objectionTo(PeerVersion.parse(lane.getVersions()), lane.getMethod())
            .isEmpty();
  }

  private <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, Status why, Metadata trailers) {
    trailers.put(VERSIONS, PeerVersion.of(version).toHeader());
    call.close(why, trailers);
    return new ServerCall.Listener<>() {};
  }

  /** For a stream that has been admitted, whose caller may not be once this process knows more. */
  BooleanSupplier stillAdmits(Metadata headers, String method) {
    BooleanSupplier unchanged = unchangedFromNow();
    long callers = idIn(headers, headers.containsKey(VERSIONS) ? VERSIONED_CLUSTER : CLUSTER);
    PeerVersion theirs = PeerVersion.parse(headers.get(VERSIONS));
    BooleanSupplier admits =
        () ->
            mayCall(callers, binding.id())
                && PeerVersion.of(version).objectionTo(theirs, method).isEmpty();
    // Once now, in case of a change since the interceptor looked.
    return admits.getAsBoolean() ? () -> unchanged.getAsBoolean() || admits.getAsBoolean() : admits;
  }

  private BooleanSupplier unchangedFromNow() {
    long cluster = binding.id();
    boolean closed = closedUntilBound;
    int mark = version.mark();
    return () -> cluster == binding.id() && closed == closedUntilBound && mark == version.mark();
  }

  /** For the channel to {@code peer}. */
  ClientInterceptor callsTo(Address peer) {
    return new Caller(peer);
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  private static long idIn(Metadata metadata, Metadata.Key<String> key) {
    String text = metadata.get(key);
    Long id = text == null ? null : Longs.tryParse(text);
    return id == null ? ClusterBinding.UNKNOWN : id;
  }

  private final class Caller implements ClientInterceptor {
    private final Address peer;
    private volatile String lastComplaint = "";

    Caller(Address peer) {
      this.peer = peer;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      StandingStream stream = options.getOption(StandingStream.OPTION);
      if (stream != null) {
        stream.standsWhile(unchangedFromNow());
      }
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          headers.put(CLUSTER, NO_CLUSTER);
          headers.put(VERSIONED_CLUSTER, Long.toString(binding.id()));
          headers.put(VERSIONS, PeerVersion.of(version).toHeader());
          super.start(explaining(listener), headers);
        }
      };
    }

    private <R> ClientCall.Listener<R> explaining(ClientCall.Listener<R> listener) {
      return new SimpleForwardingClientCallListener<>(listener) {
        @Override
        public void onClose(Status status, Metadata trailers) {
          super.onClose(status.isOk() ? status : explain(status, trailers), trailers);
        }
      };
    }

    private Status explain(Status failure, Metadata trailers) {
      if (!trailers.containsKey(CLUSTER)) {
        return trailers.containsKey(VERSIONS)
            ? mismatch(String.valueOf(failure.getDescription()))
            : failure;
      }
      if (!trailers.containsKey(VERSIONS)) {
        return complainOnce(VersionMismatchException.ofBuildWithoutVersions(peer).toStatus());
      }
      long theirs = idIn(trailers, CLUSTER);
      Status refusal = new WrongClusterException(peer, theirs, binding.id()).toStatus();
      return theirs == ClusterBinding.UNKNOWN ? refusal : complainOnce(refusal);
    }

    private Status mismatch(String objection) {
      return complainOnce(new VersionMismatchException(peer, objection).toStatus());
    }

    private Status complainOnce(Status refusal) {
      String complaint = String.valueOf(refusal.getDescription());
      if (!complaint.equals(lastComplaint)) {
        lastComplaint = complaint;
        log.warn("{}", complaint);
      }
      return refusal;
    }
  }
}
