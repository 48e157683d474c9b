package io.refloat.console;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.refloat.environment.Metrics;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.inspection.FindShardsRequest;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.security.Rights;
import io.refloat.protocol.usage.UsageGrpc;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The paths under {@code /api}. The console calls the cluster as a node, so it checks roles itself:
 * each path needs the role that the {@link AccessPolicy} asks for the call that it stands for. Only
 * an admin changes anything here.
 */
final class ConsoleApi {
  private static final Logger log = LoggerFactory.getLogger(ConsoleApi.class);

  private final ConsoleSettings settings;
  private final ClusterReader cluster;
  private final ReadCache cache;
  private final Metrics.Counter denied;
  private final Map<String, Endpoint> reads;

  /** {@code read} counts its calls as the {@link ReadCache} asks. */
  private record Endpoint(
      MethodDescriptor<?, ?> call, BiFunction<QueryStringDecoder, AtomicInteger, Object> read) {}

  /** {@code viewer} is null without TLS. */
  record Viewing(
      String coordinator,
      @Nullable String viewer,
      boolean mayCancel,
      boolean maySubmit,
      boolean hasCatalog) {}

  record Detail(OperationIndex.Tree tree, List<OperationIndex.Link> chain) {}

  ConsoleApi(ConsoleSettings settings, ClusterReader cluster, ReadCache cache, Metrics metrics) {
    this.settings = settings;
    this.cluster = cluster;
    this.cache = cache;
    denied = AccessControl.deniedCounter(metrics);
    reads =
        Map.of(
            "/api/overview",
            new Endpoint(InspectionGrpc.getGetOverviewMethod(), (_, _) -> cluster.overview()),
            "/api/storage",
            new Endpoint(CatalogAdminGrpc.getStatusMethod(), (_, _) -> cluster.storage()),
            "/api/versions",
            new Endpoint(AdminGrpc.getGetUpgradeStatusMethod(), (_, _) -> cluster.versions()),
            "/api/tables",
            new Endpoint(AdminGrpc.getListTablesMethod(), (_, _) -> cluster.tables()),
            "/api/snapshots",
            new Endpoint(
                AdminGrpc.getListSnapshotsMethod(),
                (uri, _) -> cluster.snapshots(parameter(uri, "from"))),
            "/api/shards",
            new Endpoint(InspectionGrpc.getFindShardsMethod(), this::shards),
            "/api/operations",
            new Endpoint(AdminGrpc.getListOperationsMethod(), (uri, _) -> operations(uri)),
            "/api/operation",
            new Endpoint(AdminGrpc.getGetOperationMethod(), (uri, _) -> operation(uri)));
  }

  /**
   * Answers are shared, so one whom grants keep from some table sees what a monitor does. So does
   * anybody who needs grants while they cannot be read.
   */
  CertificateHolder asViewer(CertificateHolder caller) {
    Supplier<Grants> grants = () -> cache.get("grants", _ -> cluster.grants());
    var monitor = new CertificateHolder(caller.name(), AccessRole.MONITOR);
    try {
      return caller.role() == AccessRole.MONITOR
              || Rights.of(Optional.of(caller), grants, null).mayRead(Grants.EVERY_TABLE)
          ? caller
          : monitor;
    } catch (CompletionException _) {
      return monitor;
    }
  }

  /** Returns JSON, which all whose roles allow the same request share. */
  byte[] get(QueryStringDecoder uri, Optional<CertificateHolder> caller) {
    if (uri.rawPath().equals("/api/viewing")) {
      return Responses.encode(
          new Viewing(
              settings.coordinator(),
              caller.map(CertificateHolder::toString).orElse(null),
              may(caller, AdminGrpc.getCancelMethod()),
              may(caller, AdminGrpc.getSubmitMethod()),
              !settings.catalog().isEmpty()));
    }
    if (uri.rawPath().equals("/api/top")) {
      return top(uri, caller);
    }
    Endpoint endpoint = reads.get(uri.rawPath());
    if (endpoint == null) {
      throw notFound();
    }
    require(caller, endpoint.call);
    return cache.get(uri.uri(), calls -> Responses.encode(endpoint.read.apply(uri, calls)));
  }

  byte[] post(QueryStringDecoder uri, Optional<CertificateHolder> caller) {
    return switch (uri.rawPath()) {
      case "/api/cancel" -> cancel(uri, caller);
      case "/api/snapshot" -> submit(uri, caller);
      default -> throw notFound();
    };
  }

  /** Not shared among viewers, since each may read other tables. */
  private byte[] top(QueryStringDecoder uri, Optional<CertificateHolder> caller) {
    require(caller, UsageGrpc.getGetTopMethod());
    String asked = parameter(uri, "seconds");
    int seconds = asked.isEmpty() ? 0 : Integer.parseInt(asked);
    return cache.get(
        "top " + seconds + " for " + caller, _ -> Responses.encode(cluster.top(seconds, caller)));
  }

  private byte[] submit(QueryStringDecoder uri, Optional<CertificateHolder> caller) {
    require(caller, AdminGrpc.getSubmitMethod());
    var request = SnapshotActions.request(name -> parameter(uri, name));
    return Responses.encode(cluster.submit(request.setClaimedSubmitter(nameOf(caller)).build()));
  }

  private static String nameOf(Optional<CertificateHolder> caller) {
    return caller.map(CertificateHolder::name).orElse("console");
  }

  private byte[] cancel(QueryStringDecoder uri, Optional<CertificateHolder> caller) {
    long id = Long.parseLong(parameter(uri, "id"));
    if (!may(caller, AdminGrpc.getCancelMethod())) {
      log.warn("The console refused to cancel operation {} for {}", id, caller.orElseThrow());
    }
    require(caller, AdminGrpc.getCancelMethod());
    return Responses.encode(cluster.cancel(id, nameOf(caller)));
  }

  private Object shards(QueryStringDecoder uri, AtomicInteger calls) {
    var request =
        FindShardsRequest.newBuilder()
            .setServer(parameter(uri, "server"))
            .setOnlyOffline(!parameter(uri, "offline").isEmpty())
            .setOnlyThatTable(!parameter(uri, "table").isEmpty())
            .setLimit(OperationIndex.PAGE);
    request
        .getFromBuilder()
        .setTable(parameter(uri, request.getOnlyThatTable() ? "table" : "from_table"))
        .setKey(ByteString.copyFrom(HexFormat.of().parseHex(parameter(uri, "from_key"))));
    String order = parameter(uri, "order");
    if (order.isEmpty()) {
      return cluster.shards(request.build(), calls);
    }
    request.setOrder(FindShardsRequest.Order.valueOf(order.toUpperCase(Locale.ROOT)));
    return cluster.highestShards(request.build(), calls);
  }

  private Object operations(QueryStringDecoder uri) {
    String offset = parameter(uri, "offset");
    OperationIndex index =
        parameter(uri, "ended").isEmpty() ? cluster.liveOperations() : cluster.endedOperations();
    return index.page(parameter(uri, "search"), offset.isEmpty() ? 0 : Integer.parseInt(offset));
  }

  /** The operation itself is always fresh, though a long list of the others may be seconds old. */
  private Object operation(QueryStringDecoder uri) {
    Operation operation = cluster.operation(Long.parseLong(parameter(uri, "id")));
    OperationIndex others =
        operation.hasSteps() ? cluster.liveOperations() : cluster.endedOperations();
    return new Detail(others.tree(operation), others.chain(operation));
  }

  private void require(Optional<CertificateHolder> caller, MethodDescriptor<?, ?> call) {
    if (!may(caller, call)) {
      denied.increment();
      throw new HttpFailure(
          HttpResponseStatus.FORBIDDEN,
          "this needs the role %s, and the certificate is of %s"
              .formatted(roleFor(call).label(), caller.orElseThrow()));
    }
  }

  private static boolean may(Optional<CertificateHolder> caller, MethodDescriptor<?, ?> call) {
    return caller.map(it -> it.role().includes(roleFor(call))).orElse(true);
  }

  private static AccessRole roleFor(MethodDescriptor<?, ?> call) {
    boolean changes =
        call.equals(AdminGrpc.getSubmitMethod()) || call.equals(AdminGrpc.getCancelMethod());
    return changes ? AccessRole.ADMIN : AccessPolicy.leastRoleFor(call.getFullMethodName());
  }

  private static String parameter(QueryStringDecoder uri, String name) {
    return uri.parameters().getOrDefault(name, List.of("")).getFirst();
  }

  private static HttpFailure notFound() {
    return new HttpFailure(HttpResponseStatus.NOT_FOUND, "there is no such path");
  }
}
