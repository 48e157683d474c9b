package io.refloat.drill.stage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.client.Admin;
import io.refloat.client.Cells;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.ShardInfo;
import io.refloat.client.Table;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.members.Team;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.sockets.FileDescriptors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One member's clients of a running cluster, and a table of recorded load that is new to it. It
 * knows the cluster only by its coordinators' addresses.
 */
public sealed class Session implements AutoCloseable permits Stage {
  /** Open-loop load keeps coming through a blackout, and all of it must be able to wait. */
  private static final ClientOptions CLIENT =
      DrillClients.OPTIONS.withMaxOutstandingBytes(Runtime.getRuntime().maxMemory() / 4);

  private static final Comparator<ServerStatus> BY_NAME =
      Comparator.comparingInt((ServerStatus server) -> server.getName().length())
          .thenComparing(ServerStatus::getName);

  /** The next client does not wait for the slowest server. */
  private static final Duration TO_CONNECT = Duration.ofSeconds(3);

  private final DrillRun run;
  private final List<Address> coordinators;
  private final Team team;
  private final Network network = new GrpcNetwork();
  private final List<RefloatClient> clients;
  private final RefloatClient idleClient;
  private final String table;
  private final Load load;
  private final Inspector inspector;
  private boolean verified;

  /** The shards of the load's table that a server has. */
  public record Holding(String server, List<RowRange> shards) {}

  /** Keeps the history in a file of its own in {@code folder}. */
  Session(DrillRun run, List<Address> coordinators, Path folder, LoadPlan plan, Team team)
      throws IOException, InterruptedException {
    this(run, coordinators, folder, plan, team, UnaryOperator.identity());
  }

  /** The load uses what {@code detour} makes of each client. */
  Session(
      DrillRun run,
      List<Address> coordinators,
      Path folder,
      LoadPlan plan,
      Team team,
      UnaryOperator<RefloatClient> detour)
      throws IOException, InterruptedException {
    this.run = run;
    this.coordinators = coordinators;
    this.team = team;
    clients =
        Stream.generate(() -> detour.apply(RefloatClient.connect(coordinators, CLIENT)))
            .limit(plan.clients())
            .toList();
    idleClient = detour.apply(RefloatClient.connect(coordinators, CLIENT));
    try {
      int servers = idleClient.admin().status().getServersCount();
      requireDescriptors(run, plan.clients(), servers + coordinators.size());
    } catch (RuntimeException e) {
      Stream.concat(clients.stream(), Stream.of(idleClient)).forEach(RefloatClient::close);
      throw e;
    }
    run.step("creating a table of %,d shards".formatted(plan.shards()));
    table = team.fromFirst("the new table", String.class, () -> createTable(plan));
    LoadPlan named = plan.withTable(table).withHistoryFile(run.newHistoryFile(folder));
    load = Load.join(Environment.system(), run.clock(), clients, named, team);
    run.step("the history's clock is at %.3f s".formatted(load.now() / 1e9));
    if (!run.makesClusters()) {
      load.allowForTimeOff();
    }
    inspector = new Inspector(network, load::now);
  }

  /**
   * Each client needs a connection to each node, and spares servers work with a second one. The
   * probe's client counts too.
   */
  static void requireDescriptors(DrillRun run, int clients, int nodes) {
    long least = (clients + 1L) * nodes;
    long room = FileDescriptors.roomForConnections();
    if (least > room) {
      throw new IllegalStateException(
          "%,d clients of %,d nodes need %,d connections, and this process has room for %,d: raise `ulimit -n`, or use more processes"
              .formatted(clients, nodes, least, room));
    }
    if (2 * least > room) {
      run.step(
          "TOO FEW DESCRIPTORS: patient writes want %,d connections, and have room for %,d. They will cost more"
              .formatted(2 * least, room));
    }
  }

  private String createTable(LoadPlan plan) {
    LoadPlan named = plan.withNewTableName();
    Commentary.run(run, admin(), Load.creation(named));
    return named.table();
  }

  public Team team() {
    return team;
  }

  public Load load() {
    return load;
  }

  /** The name of the load's table. */
  public String table() {
    return table;
  }

  public Admin admin() {
    return clients.getFirst().admin();
  }

  /** One more client, which carries none of the load. */
  public RefloatClient idleClient() {
    return idleClient;
  }

  public List<Address> coordinators() {
    return coordinators;
  }

  /** For calls that go round the client. */
  public Network network() {
    return network;
  }

  public Inspector inspector() {
    return inspector;
  }

  /** The servers that the coordinator counts as live now, in order of name. */
  public List<ServerStatus> liveServers() {
    return admin().status().getServersList().stream()
        .filter(server -> server.getState() == ServerStatus.State.LIVE)
        .sorted(BY_NAME)
        .toList();
  }

  /** The latest incarnation of each server, live or not. All members are told the same. */
  public List<ServerStatus> agreeOnServers() throws InterruptedException {
    List<ServerStatus> own = team.isFirst() ? admin().status().getServersList() : List.of();
    List<byte[]> packed = own.stream().sorted(BY_NAME).map(ServerStatus::toByteArray).toList();
    var servers = new ArrayList<ServerStatus>();
    for (byte[] bytes : team.gather("the servers", byte[].class, packed)) {
      try {
        servers.add(ServerStatus.parseFrom(bytes));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }
    return servers;
  }

  /**
   * Has one client after another fetch the map and connect to these servers, in the background.
   * Otherwise all do so as the traffic begins, and it falls far behind.
   */
  public void connectTo(List<ServerStatus> servers) throws InterruptedException {
    List<ByteString> keys =
        holdingsOf(servers, 1).stream()
            .flatMap(holding -> holding.shards().stream())
            .map(shard -> ByteString.copyFrom(shard.startKey()))
            .toList();
    CompletableFuture<?> turn = CompletableFuture.completedFuture(keys);
    for (RefloatClient client : clients) {
      turn = turn.thenComposeAsync(_ -> readAll(client.table(table), keys));
    }
    turn.thenRun(() -> run.step("  here: the clients have connected"));
  }

  private static CompletableFuture<?> readAll(Table table, List<ByteString> keys) {
    return CompletableFuture.allOf(
            keys.stream()
                .map(key -> table.getAsync(key, Cells.NEWEST))
                .toArray(CompletableFuture[]::new))
        .handle((_, _) -> keys)
        .completeOnTimeout(keys, TO_CONNECT.toSeconds(), TimeUnit.SECONDS);
  }

  /** How many of these incarnations are no longer live. */
  public long countGone(List<ServerStatus> servers) {
    List<Long> live = liveServers().stream().map(ServerStatus::getIncarnation).toList();
    return servers.stream().filter(server -> !live.contains(server.getIncarnation())).count();
  }

  /** What each of {@code servers} has now. All members ask together, and are told the same. */
  public List<Holding> holdingsOf(List<ServerStatus> servers) throws InterruptedException {
    return holdingsOf(servers, Integer.MAX_VALUE);
  }

  /** The same, with at most so many shards of each. */
  public List<Holding> holdingsOf(List<ServerStatus> servers, int most)
      throws InterruptedException {
    return team.gather("the map", Holding.class, team.isFirst() ? look(servers, most) : List.of());
  }

  private List<Holding> look(List<ServerStatus> servers, int most) {
    Map<String, List<RowRange>> byServer = new LinkedHashMap<>();
    servers.forEach(server -> byServer.put(server.getName(), new ArrayList<>()));
    for (ShardInfo shard : load.shards()) {
      List<RowRange> held = shard.server() == null ? null : byServer.get(shard.server().getName());
      if (held != null && held.size() < most) {
        held.add(Load.rowsOf(shard));
      }
    }
    return byServer.entrySet().stream().map(it -> new Holding(it.getKey(), it.getValue())).toList();
  }

  /** Checks the whole record, and adds what is wrong with it to the drill's violations. */
  public LoadReport verify() throws InterruptedException {
    List<String> own = run.violations().list();
    team.gather("the drill's own violations", String.class, own).stream()
        .distinct()
        .filter(violation -> !own.contains(violation))
        .forEach(run.violations()::add);
    verified = true;
    return run.verify(load);
  }

  /** If the drill broke off before it came to {@link #verify}, checks the record as it stands. */
  @Override
  public void close() throws IOException {
    try (load) {
      if (!verified && team.size() == 1) {
        load.breakOff(this::disconnect).forEach(it -> run.violations().add(it.toString()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      disconnect();
    }
  }

  private void disconnect() {
    clients.forEach(RefloatClient::close);
    idleClient.close();
    network.close();
  }
}
