package io.refloat.drill.simulated.files;

import io.refloat.drill.simulated.files.SimulatedDisk.Condition;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.NodeDisk;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inflicts faults, and ends each after a while. One may begin inside another. It keeps to the fault
 * model: one rack's disks are emptied at a time, or one disk rolled back, and only when the catalog
 * says that every earlier loss has been repaired.
 */
final class StorageFaultInjector {
  private static final Logger log = LoggerFactory.getLogger(StorageFaultInjector.class);

  /** The workload connects these first, and keeps them to the end. */
  private static final int LASTING_CLIENTS = 4;

  private final SimulatedFileService service;
  private final Links links;
  private final RandomGenerator random;
  private final List<StorageHost> harmed = new ArrayList<>();
  private List<Long> bootsBeforeBadDisks = List.of();

  /** What happens while a fault lasts. */
  interface Meanwhile {
    void pass() throws IOException, InterruptedException;
  }

  private interface Action<T> {
    void apply(T target) throws IOException;
  }

  StorageFaultInjector(SimulatedFileService service) {
    this.service = service;
    this.links = service.simulation.links();
    this.random = service.simulation.random();
  }

  void awaitRepair() throws InterruptedException {
    service.awaitRepair(bootsBeforeBadDisks);
  }

  /** Returns when the fault is over. Hosts that an outer fault has harmed are passed over. */
  void inflict(StorageFault fault, Meanwhile meanwhile) throws IOException, InterruptedException {
    List<StorageHost> victims = new ArrayList<>(victimsOf(fault));
    victims.removeAll(harmed);
    log.info("At {}: {} {}", service.simulation.elapsed(), fault, victims);
    harmed.addAll(victims);
    switch (fault) {
      case KILL -> during(victims, StorageHost::kill, meanwhile, StorageHost::start);
      case POWER_LOSS, TOTAL_POWER_LOSS ->
          during(victims, StorageHost::losePower, meanwhile, this::powerOn);
      case PAUSE -> during(victims, h -> h.process().pause(), meanwhile, h -> h.process().resume());
      case ISOLATION ->
          during(victims, h -> links.isolate(h.name), meanwhile, h -> links.reconnect(h.name));
      case ONE_WAY_CUT -> during(victims, this::cut, meanwhile, h -> links.reconnect(h.name));
      case BAD_WEATHER -> {
        links.set(new Links.Weather(0.03, 0.03, 0.05, Duration.ofMillis(400)));
        meanwhile.pass();
        links.set(Links.Weather.CALM);
      }
      case PAUSED_CLIENT ->
          during(List.of(anyClient()), SimulatedNode::pause, meanwhile, SimulatedNode::resume);
      case SLOW_DISK -> withDisks(victims, Condition.SLOW, meanwhile);
      case STALLED_DISK -> withDisks(victims, Condition.STALLED, meanwhile);
      case FAILING_DISK -> withDisks(victims, Condition.FAILING, meanwhile);
      case EMPTY_DISK -> spoil(fileNodesOf(victims), NodeDisk::wipe, meanwhile);
      case OLD_DISK -> spoil(saved(fileNodesOf(victims)), NodeDisk::rollBack, meanwhile);
      case DEAD_DISK -> loseDisk(fileNodesOf(victims).getFirst(), meanwhile);
      case RACK_STAYS_DOWN -> leaveARackDown(victims, meanwhile);
      case OLD_DISK_RETURNS_FIRST -> returnFirstAndOld(victims, meanwhile);
    }
    harmed.removeAll(victims);
    log.info("At {}: {} is over", service.simulation.elapsed(), fault);
  }

  /** Well past the stall that a writer is allowed, so that waiting a fault out cannot pass. */
  void linger() throws InterruptedException {
    service.simulation.driver().sleep(Duration.ofMillis(random.nextLong(1_500, 4_000)));
  }

  private List<? extends StorageHost> victimsOf(StorageFault fault) {
    FileNodeHost fileNode = any(service.fileNodes);
    List<StorageHost> rack = service.inRack(fileNode.rack);
    return switch (fault) {
      case KILL, POWER_LOSS, PAUSE, ISOLATION, ONE_WAY_CUT ->
          any(List.of(List.of(fileNode), service.consensus.leader().stream().toList(), rack));
      case SLOW_DISK, STALLED_DISK, FAILING_DISK, OLD_DISK, DEAD_DISK -> List.of(fileNode);
      case EMPTY_DISK -> fileNodesOf(rack);
      case TOTAL_POWER_LOSS, RACK_STAYS_DOWN, OLD_DISK_RETURNS_FIRST -> service.hosts();
      case BAD_WEATHER, PAUSED_CLIENT -> List.of();
    };
  }

  private void powerOn(StorageHost host) {
    links.reconnect(host.name);
    host.start();
  }

  private void cut(StorageHost host) {
    List<String> clients = service.clients.stream().map(SimulatedNode::host).toList();
    List<String> hosts = service.hosts().stream().map(other -> other.name).toList();
    boolean outward = random.nextBoolean();
    for (String other : any(List.of(List.of(anyClient().host()), clients, hosts))) {
      if (!other.equals(host.name)) {
        links.cut(outward ? host.name : other, outward ? other : host.name);
      }
    }
  }

  private void withDisks(List<StorageHost> victims, Condition condition, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    List<SimulatedDisk> disks = fileNodesOf(victims).stream().map(FileNodeHost::disk).toList();
    during(disks, disk -> disk.set(condition), meanwhile, disk -> disk.set(Condition.SOUND));
  }

  private List<FileNodeHost> saved(List<FileNodeHost> nodes)
      throws IOException, InterruptedException {
    for (FileNodeHost node : nodes) {
      node.files().save();
    }
    linger();
    return nodes;
  }

  private void spoil(List<FileNodeHost> nodes, Action<NodeDisk> harm, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    bootsBeforeBadDisks = service.boots(name -> nodes.stream().anyMatch(n -> n.name.equals(name)));
    Action<FileNodeHost> killAndHarm =
        node -> {
          node.kill();
          harm.apply(node.files());
        };
    during(nodes, killAndHarm, meanwhile, StorageHost::start);
  }

  private void loseDisk(FileNodeHost node, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    node.disk().set(any(List.of(Condition.DEAD, Condition.STALLED, Condition.FAILING)));
    meanwhile.pass();
    service.awaitDeadDisk(node);
    spoil(List.of(node), NodeDisk::wipe, () -> {});
  }

  /**
   * The workload's logs may be waiting for any fault, so the one that is judged is written here.
   */
  private void leaveARackDown(List<StorageHost> all, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    var path = new StoragePath("outside/" + service.clients.size());
    FileService client = service.connect();
    SimulatedNode writer = service.clients.getLast(); // before anybody else can connect
    client.createLog(path).append(new byte[1]).join();
    linger();
    writer.kill();
    List<StorageHost> late = service.inRack(any(service.fileNodes).rack);
    List<StorageHost> prompt = all.stream().filter(host -> !late.contains(host)).toList();
    Meanwhile fence =
        () -> {
          during(prompt, StorageHost::losePower, this::linger, this::powerOn);
          try (FileService heir = service.connect()) {
            if (heir.fenceLog(path).end() != 1) {
              throw new AssertionError(path + " has lost its entry");
            }
            heir.delete(path);
          }
          meanwhile.pass();
        };
    during(late, StorageHost::losePower, fence, this::powerOn);
  }

  private void returnFirstAndOld(List<StorageHost> all, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    List<FileNodeHost> old = saved(List.of(any(service.fileNodes)));
    List<FileNodeHost> others = fileNodesOf(all).stream().filter(n -> !old.contains(n)).toList();
    Meanwhile oldReturn =
        () -> {
          spoil(old, NodeDisk::rollBack, () -> {});
          meanwhile.pass();
        };
    // A writer that is awake seals its own segments, which needs no word from any disk.
    during(
        service.clients.subList(0, LASTING_CLIENTS / 2).stream().toList(),
        SimulatedNode::pause,
        () -> during(others, StorageHost::kill, oldReturn, StorageHost::start),
        SimulatedNode::resume);
  }

  private static <T> void during(
      List<? extends T> targets, Action<T> begin, Meanwhile meanwhile, Action<T> end)
      throws IOException, InterruptedException {
    for (T target : targets) {
      begin.apply(target);
    }
    meanwhile.pass();
    for (T target : targets) {
      end.apply(target);
    }
  }

  private List<FileNodeHost> fileNodesOf(List<StorageHost> hosts) {
    return service.fileNodes.stream().filter(hosts::contains).toList();
  }

  private SimulatedNode anyClient() {
    return any(service.clients.subList(0, LASTING_CLIENTS));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
