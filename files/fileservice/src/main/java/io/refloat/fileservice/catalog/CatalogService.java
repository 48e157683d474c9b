package io.refloat.fileservice.catalog;

import com.google.common.base.Suppliers;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.fileservice.catalog.client.LeaderRoute;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.raft.GroupView;
import io.refloat.fileservice.catalog.raft.RaftMember.Duties;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.files.AdvanceGenerationReply;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.ChangeFilesRequest;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.GenerationReply;
import io.refloat.protocol.files.GenerationRequest;
import io.refloat.protocol.files.ListReply;
import io.refloat.protocol.files.ListRequest;
import io.refloat.protocol.files.LocateReply;
import io.refloat.protocol.files.LocateRequest;
import io.refloat.protocol.files.LookupFilesReply;
import io.refloat.protocol.files.LookupFilesRequest;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.OutcomeList;
import io.refloat.protocol.files.OutcomeReply;
import io.refloat.protocol.files.RetireReply;
import io.refloat.protocol.files.group.Command;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the catalog's clients while this member leads. Otherwise it turns them away, unless they
 * ask it to relay a call to the leader.
 */
public final class CatalogService {
  private static final int MAX_LISTED = 10_000;
  private static final int MAX_WAIT_MILLIS = 2_000;

  private final GroupView member;
  private final CatalogSettings settings;
  private final Network network;
  private final Environment environment;
  private final LongPolls untilLeading;
  private final EraTimer eras;
  private volatile @Nullable CatalogLeader current;

  public CatalogService(
      GroupView member, CatalogSettings settings, Network network, Environment environment) {
    this.member = member;
    this.settings = settings;
    this.network = network;
    this.environment = environment;
    this.eras = new EraTimer(environment);
    this.untilLeading = new LongPolls(environment);
  }

  /** Does a leader's work, and serves clients, until the result is closed. */
  public Duties lead(CatalogLeadership leadership) {
    var leader = new CatalogLeader(leadership, settings, eras, network, environment);
    current = leader;
    untilLeading.release();
    return () -> {
      current = null;
      leader.close();
    };
  }

  public void addTo(Routes routes) {
    NodeVersions.addTo(routes, network.version());
    showClocks(routes);
    routes.add(CatalogAdminGrpc.getLocateMethod(), this::locateOnceLeading);
    addRelay(routes, CatalogAdminGrpc.getLocateMethod());
    add(routes, CatalogAdminGrpc.getStatusMethod(), (leader, _) -> leader.status());
    add(routes, CatalogAdminGrpc.getReplaceMethod(), CatalogLeader::replace);
    add(routes, CatalogAdminGrpc.getSetRepairMethod(), CatalogLeader::setRepair);
    write(
        routes, CatalogAdminGrpc.getRetireMethod(), Command.Builder::setRetire, RetireReply.class);
    add(routes, CatalogGrpc.getHeartbeatMethod(), CatalogLeader::heartbeat);
    add(routes, CatalogGrpc.getReportLengthsMethod(), CatalogLeader::reportLengths);
    add(
        routes,
        CatalogGrpc.getNodesMethod(),
        (leader, request) -> leader.nodes(request, waitOf(request.getWaitMillis())));

    read(routes, CatalogGrpc.getLookupMethod(), CatalogService::lookup);
    add(routes, CatalogGrpc.getLookupFilesMethod(), CatalogService::lookupFiles);
    read(routes, CatalogGrpc.getListMethod(), CatalogService::list);
    add(
        routes,
        CatalogGrpc.getListLostMethod(),
        (leader, request) -> leader.listLost(request.getAfter(), limitOf(request)));
    read(routes, CatalogGrpc.getGenerationMethod(), CatalogService::generation);

    changeFile(routes, CatalogGrpc.getCommitFileMethod(), Command.Builder::setCommitFile);
    write(
        routes,
        CatalogGrpc.getCreateLogMethod(),
        Command.Builder::setCreateLog,
        OutcomeReply.class);
    write(
        routes,
        CatalogGrpc.getAddSegmentsMethod(),
        Command.Builder::setAddSegments,
        OutcomeReply.class);
    write(routes, CatalogGrpc.getFenceMethod(), Command.Builder::setFence, EntryReply.class);
    write(routes, CatalogGrpc.getSealMethod(), Command.Builder::setSeal, EntryReply.class);
    write(
        routes,
        CatalogGrpc.getAcceptCutOffMethod(),
        Command.Builder::setAcceptCutOff,
        OutcomeReply.class);
    add(routes, CatalogGrpc.getChangeFilesMethod(), this::changeFiles);
    add(routes, CatalogGrpc.getEndLogsMethod(), CatalogLeader::endLogs);
    write(routes, CatalogGrpc.getTrimMethod(), Command.Builder::setTrim, OutcomeReply.class);
    changeFile(routes, CatalogGrpc.getDeleteMethod(), Command.Builder::setDelete);
    write(
        routes,
        CatalogGrpc.getAdvanceGenerationMethod(),
        Command.Builder::setAdvanceGeneration,
        AdvanceGenerationReply.class);
  }

  /** By the call that servers answer, for one that must ask every machine. */
  private void showClocks(Routes routes) {
    Supplier<ProcessClocks> clocks = Suppliers.memoize(() -> new ProcessClocks(environment));
    String machine = TimeWire.machine(settings.address().host(), settings.rack());
    routes.add(
        HostingGrpc.getWitnessMethod(),
        _ -> CompletableFuture.completedFuture(TimeWire.unanchored(machine, clocks.get())));
  }

  private <Q, R> void write(
      Routes routes,
      MethodDescriptor<Q, R> method,
      BiFunction<Command.Builder, Q, Command.Builder> asCommand,
      Class<R> replyType) {
    add(
        routes,
        method,
        (leader, request) ->
            replyType.cast(leader.write(asCommand.apply(Command.newBuilder(), request))));
  }

  /** With no thread for each call, since a flush of every shard makes thousands at once. */
  private <Q> void changeFile(
      Routes routes,
      MethodDescriptor<Q, OutcomeReply> method,
      BiFunction<Command.Builder, Q, Command.Builder> asCommand) {
    addRelay(routes, method);
    routes.add(
        method,
        request ->
            requireLeader()
                .files()
                .submit(asCommand.apply(Command.newBuilder(), request))
                .thenApply(outcome -> OutcomeReply.newBuilder().setOutcome(outcome).build()));
  }

  private <Q, R> void read(
      Routes routes, MethodDescriptor<Q, R> method, BiFunction<CatalogState, Q, R> query) {
    add(routes, method, (leader, request) -> query.apply(leader.confirmedState(), request));
  }

  private <Q, R> void add(Routes routes, MethodDescriptor<Q, R> method, Handler<Q, R> handler) {
    addRelay(routes, method);
    routes.addBlocking(
        method,
        environment,
        request -> {
          try {
            return handler.handle(requireLeader(), request);
          } catch (TimeoutException e) {
            throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
          }
        });
  }

  /** A member that cannot connect to the leader passes the call on once more, to one that can. */
  private <Q, R> void addRelay(Routes routes, MethodDescriptor<Q, R> method) {
    routes.add(LeaderRoute.relayedAgain(method), request -> callLeader(method, request));
    routes.add(
        LeaderRoute.relayed(method),
        request ->
            callLeader(method, request)
                .exceptionallyCompose(
                    failure ->
                        Network.neverSent(failure)
                            ? findGoBetween(failure)
                                .thenCompose(
                                    it -> call(it, LeaderRoute.relayedAgain(method), request))
                            : CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Address> findGoBetween(Throwable ifNone) {
    var found = new CompletableFuture<Address>();
    var locate = LeaderRoute.relayedAgain(CatalogAdminGrpc.getLocateMethod());
    CompletableFuture.allOf(
            member.roster().everyone().stream()
                .filter(it -> !it.equals(settings.address()))
                .map(
                    it ->
                        network
                            .call(
                                it,
                                locate,
                                LocateRequest.getDefaultInstance(),
                                settings.timeouts().call())
                            .thenRun(() -> found.complete(it)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> found.completeExceptionally(ifNone));
    return found;
  }

  private <Q, R> CompletableFuture<R> callLeader(MethodDescriptor<Q, R> method, Q request) {
    Address leader =
        member
            .leader()
            .orElseThrow(
                Status.UNAVAILABLE.withDescription("no leader is known")::asRuntimeException);
    return call(leader, method, request);
  }

  private <Q, R> CompletableFuture<R> call(Address to, MethodDescriptor<Q, R> method, Q request) {
    return network.call(to, method, request, settings.timeouts().storageOutage());
  }

  boolean isLeading() {
    return ready() != null;
  }

  private CatalogLeader requireLeader() {
    CatalogLeader leader = ready();
    if (leader == null) {
      throw Status.UNAVAILABLE.withDescription("not the leader").asRuntimeException();
    }
    return leader;
  }

  private @Nullable CatalogLeader ready() {
    CatalogLeader leader = current;
    return leader != null && leader.isReady() ? leader : null;
  }

  private CompletableFuture<LocateReply> locateOnceLeading(LocateRequest request) {
    if (!request.getSilentLeader().isEmpty()) {
      member.suspect(Address.parse(request.getSilentLeader()));
    }
    if (request.getWaitMillis() == 0) {
      return CompletableFuture.completedFuture(locate());
    }
    // Held first and looked at afterwards, so that no release falls in between.
    CompletableFuture<Void> over = untilLeading.hold(waitOf(request.getWaitMillis()));
    if (current != null) {
      over.complete(null);
    }
    return over.thenApply(_ -> locate());
  }

  private static Duration waitOf(int unsignedMillis) {
    return Duration.ofMillis(Math.min(Integer.toUnsignedLong(unsignedMillis), MAX_WAIT_MILLIS));
  }

  private LocateReply locate() {
    Optional<String> obstacle = member.obstacle();
    if (obstacle.isPresent()) {
      throw Status.FAILED_PRECONDITION.withDescription(obstacle.get()).asRuntimeException();
    }
    CatalogLeader leader = ready();
    // Until an older cluster has risen, a member must not have its callers believe that it has.
    int known = network.version().active().map(ClusterVersion::number).orElse(0);
    return LocateReply.newBuilder()
        .setTerm(member.term())
        .setFormat(leader == null ? known : Math.max(known, leader.clusterVersion().number()))
        .setLeading(leader != null)
        .setRack(settings.rack())
        .setCatalog(leader == null ? member.catalogId() : leader.catalogId())
        .setLeader(member.leader().map(Address::toString).orElse(""))
        .addAllMembers(member.roster().everyone().stream().map(Address::toString).toList())
        .build();
  }

  private static EntryReply lookup(CatalogState state, LookupRequest request) {
    return CatalogWire.replyWith(state.namespace().lookup(CatalogWire.path(request.getPath())));
  }

  private static LookupFilesReply lookupFiles(CatalogLeader leader, LookupFilesRequest request)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (request.getPathsCount() > MAX_LISTED) {
      throw new IllegalArgumentException(
          "at most " + MAX_LISTED + " names are looked up at a time");
    }
    CatalogState state = leader.confirmedState();
    var reply = LookupFilesReply.newBuilder();
    for (String path : request.getPathsList()) {
      EntryReply entry = CatalogWire.replyWith(state.namespace().lookup(CatalogWire.path(path)));
      reply.addEntries(
          entry.hasFile() || request.getLogsToo()
              ? leader.forSealer(entry)
              : CatalogWire.replyWith(null));
    }
    return reply.build();
  }

  private OutcomeList changeFiles(CatalogLeader leader, ChangeFilesRequest request)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (request.getCommitsCount() + request.getDeletesCount() > MAX_LISTED) {
      throw new IllegalArgumentException("at most " + MAX_LISTED + " files are changed at a time");
    }
    List<Command> commands =
        Stream.concat(
                request.getCommitsList().stream().map(it -> Command.newBuilder().setCommitFile(it)),
                request.getDeletesList().stream().map(it -> Command.newBuilder().setDelete(it)))
            .map(Command.Builder::build)
            .toList();
    List<Outcome> outcomes =
        environment.await(leader.files().submitAll(commands), settings.timeouts().storageOutage());
    return OutcomeList.newBuilder().addAllOutcomes(outcomes).build();
  }

  private static int limitOf(ListRequest request) {
    if (request.getLimit() < 0 || request.getLimit() > MAX_LISTED) {
      throw new IllegalArgumentException("at most " + MAX_LISTED + " names are listed at a time");
    }
    return request.getLimit();
  }

  private static ListReply list(CatalogState state, ListRequest request) {
    var reply = ListReply.newBuilder();
    state
        .namespace()
        .list(request.getPrefix(), request.getAfter(), limitOf(request))
        .forEach(entry -> reply.addPaths(entry.getKey()));
    return reply.build();
  }

  private static GenerationReply generation(CatalogState state, GenerationRequest request) {
    return GenerationReply.newBuilder().setValue(state.generation(request.getCounter())).build();
  }

  private interface Handler<Q, R> {
    R handle(CatalogLeader leader, Q request)
        throws InterruptedException, ExecutionException, TimeoutException;
  }
}
