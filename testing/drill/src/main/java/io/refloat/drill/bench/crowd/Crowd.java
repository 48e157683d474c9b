package io.refloat.drill.bench.crowd;

import io.refloat.drill.Violations;
import io.refloat.drill.WaitTimes;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** As many servers as file nodes, in racks, and a coordinator's client that fences their logs. */
final class Crowd implements AutoCloseable {
  static final int RACKS = 15;

  private final int size;
  private final List<Address> catalog;
  private final Violations violations;
  private final HollowNodes nodes;
  private final FileService coordinator;
  private final Map<Integer, HollowServer> servers = new ConcurrentHashMap<>();
  private final AtomicLong incarnations = new AtomicLong();
  private volatile WaitTimes appends = new WaitTimes();

  /** Starts the file nodes, and no server yet. */
  Crowd(int size, List<Address> catalog, Violations violations) {
    this.size = size;
    this.catalog = catalog;
    this.violations = violations;
    this.nodes = new HollowNodes(size, RACKS, catalog);
    this.coordinator = FileService.connect(catalog);
  }

  void startServers() throws InterruptedException, ExecutionException {
    atOnce(IntStream.range(0, size), this::startServer);
  }

  /** The numbers of a rack's servers, and of its file nodes. */
  IntStream inRack(int rack) {
    return IntStream.range(0, size).filter(number -> number % RACKS == rack);
  }

  /** Gives the times of the appends that end from now on, until it is next called. */
  WaitTimes timeAppends() {
    appends = new WaitTimes();
    return appends;
  }

  void lose(int rack) {
    inRack(rack).mapToObj(servers::get).forEach(HollowServer::stop);
    inRack(rack).mapToObj(nodes::get).forEach(HollowNode::losePower);
  }

  /** Fences every log of a lost rack at once, and checks that none has lost an entry. */
  void fence(int rack) throws InterruptedException, ExecutionException {
    atOnce(
        inRack(rack),
        number -> {
          HollowServer lost = servers.get(number);
          if (lost != null && coordinator.fenceLog(lost.logPath()).end() < lost.acknowledged()) {
            violations.add("the fence of " + lost.logPath() + " lost acknowledged entries");
          }
        });
  }

  void bringBack(int rack) throws InterruptedException, ExecutionException {
    inRack(rack).mapToObj(nodes::get).forEach(HollowNode::restart);
    atOnce(inRack(rack), this::startServer);
  }

  @Override
  public void close() {
    servers.values().forEach(HollowServer::stop);
    servers.values().forEach(HollowServer::close);
    coordinator.close();
    nodes.close();
  }

  private void startServer(int number) {
    var server =
        new HollowServer(incarnations.incrementAndGet(), catalog, () -> appends, violations);
    HollowServer earlier = servers.put(number, server);
    if (earlier != null) {
      earlier.close();
    }
  }

  private static void atOnce(IntStream numbers, IntConsumer work)
      throws InterruptedException, ExecutionException {
    List<Callable<Object>> tasks =
        numbers.mapToObj(number -> Executors.callable(() -> work.accept(number))).toList();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Object> done : threads.invokeAll(tasks)) {
        done.get();
      }
    }
  }
}
