package io.refloat.cli.rehearsal;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.environment.Environment;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has a coordinator recover a rack of servers without cells, and then its standby take over and
 * recover another. A {@link Rehearsal} has too few servers and shards for the JVM to compile what
 * is done for each. See journal/decisions/warm-successors.md.
 */
final class RackRehearsal {
  private static final List<Address> COORDINATORS =
      List.of(new Address("coordinator", 1), new Address("coordinator", 2));
  private static final String TABLE = "rehearsal";
  private static final int RACKS = 6;
  private static final int SERVERS = 8 * RACKS;
  private static final int FILES_EACH = 3;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private final Environment environment;
  private final MemoryNetwork network;
  private final MemoryStorage storage;
  private final ActiveCoordinator maps;
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final List<ToyServer> servers = new ArrayList<>();

  RackRehearsal(Environment environment) {
    this.environment = environment;
    network = new MemoryNetwork(environment);
    storage = new MemoryStorage(environment, MemoryNetwork.CLUSTER_ID);
    maps = new ActiveCoordinator(COORDINATORS, network, environment);
  }

  /** Returns how many recoveries the last coordinator knew of. */
  int play(int shards) throws InterruptedException {
    try (var client =
        RefloatClient.connect(COORDINATORS, ClientOptions.DEFAULT, network, environment)) {
      Coordinator first = startCoordinator();
      var requests = new SampleRequests(client, TABLE, environment);
      for (int i = 0; i < SERVERS; i++) {
        String rack = "rack-" + i % RACKS;
        servers.add(
            new ToyServer("toy-" + i, rack, COORDINATORS, network.connect(), storage, environment));
      }
      requests.awaitLive(servers.getLast().address.host());
      Coordinator second = startCoordinator();
      requests.create(shards);
      servers.forEach(it -> it.flush(FILES_EACH));
      follow(WatchMapRequest.newBuilder().setTable(TABLE).setAcceptsColumns(true));
      lose("rack-0", List.of(), first);
      awaitRecoveries(client, SERVERS / RACKS);
      lose("rack-1", List.of(first.address()), second);
      first.close();
      return awaitRecoveries(client, 2 * SERVERS / RACKS);
    } finally {
      maps.close();
      servers.forEach(ToyServer::fallSilent);
      coordinators.forEach(Coordinator::close);
    }
  }

  /** Gives one coordinator the suspicion, and then the verdict. */
  private void lose(String rack, List<Address> others, Coordinator observer)
      throws InterruptedException {
    List<ToyServer> lost = servers.stream().filter(it -> it.rack.equals(rack)).toList();
    lost.forEach(ToyServer::fallSilent);
    Set<String> nodes =
        Stream.concat(lost.stream().map(it -> it.address), others.stream())
            .map(Address::toString)
            .collect(Collectors.toSet());
    observer.silence().publish(new SilentNodes(nodes, Set.of(), Set.of(rack), Set.of()));
    environment.sleep(Timeouts.DEFAULT.heartbeat());
    observer.silence().publish(new SilentNodes(nodes, nodes, Set.of(rack), Set.of(rack)));
  }

  private int awaitRecoveries(RefloatClient client, int count) throws InterruptedException {
    while (true) {
      var all = client.admin().status().getRecoveriesList();
      if (all.size() >= count && all.stream().allMatch(it -> it.getOpenedMicros() > 0)) {
        return all.size();
      }
      environment.sleep(BETWEEN_LOOKS);
    }
  }

  /** As a client does, until the play is over. */
  private void follow(WatchMapRequest.Builder request) {
    request.setWaitMillis((int) Timeouts.DEFAULT.late().toMillis());
    MapUpdate.fetch(
            request.build(),
            page -> maps.call(AdminGrpc.getWatchMapMethod(), page, Timeouts.DEFAULT.giveUp()))
        .thenAccept(
            news -> {
              if (news.schema().getId() != 0) {
                request.setKnownTableId(news.schema().getId());
              }
              request.setHintNumber(Math.max(request.getHintNumber(), news.hintNumber()));
              follow(request.setKnownVersion(news.version()));
            });
  }

  private Coordinator startCoordinator() {
    Address address = COORDINATORS.get(coordinators.size());
    String name = "coordinator-" + address.port();
    var settings =
        CoordinatorSettings.of(name, name, address)
            .withShortTailBytes(0)
            .withOnlyCountVerdicts(true);
    coordinators.add(Coordinator.start(settings, environment, network.connect(), storage));
    return coordinators.getLast();
  }
}
