package io.refloat.drill.fleet;

import io.refloat.client.Admin;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.Holdings;
import io.refloat.drill.standin.StandIn;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Recovery;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One rack of stand-ins that falls silent. */
final class LostRack implements AutoCloseable {
  private static final int ENTRY_BYTES = 64 << 10;

  private final StandIns servers;
  private final Admin admin;
  private final List<StandIn> rack;
  private final List<LogWriter> logs = new ArrayList<>();
  private int orphans;
  private long faultMicros;

  /** Gives each of them a real log, short and open, so that there is something to fence. */
  LostRack(StandIns servers, Admin admin, SharedStorage storage) {
    this.servers = servers;
    this.admin = admin;
    // This one has no file node, whose answers would keep it from being found lost as a whole.
    String name = servers.all().get(StandIns.RACKS - 1).rack();
    rack = servers.all().stream().filter(server -> server.rack().equals(name)).toList();
    for (StandIn server : rack) {
      String path = StorageLayout.serverLog(server.holdings().incarnation());
      logs.add(storage.createLog(new StoragePath(path)));
      logs.getLast().append(new byte[ENTRY_BYTES]).join();
    }
  }

  int orphans() {
    return orphans;
  }

  /** Returns when every orphan is open elsewhere, and asks the coordinator nothing before then. */
  void lose() throws InterruptedException {
    faultMicros = Environment.system().wallMicros();
    rack.forEach(StandIn::fallSilent);
    // Until now the balancer could move shards to and from them.
    orphans = rack.stream().mapToInt(server -> server.holdings().shardCount()).sum();
    Stage.await("every orphan has an heir", () -> inherited() >= orphans);
    Stage.await("every orphan is open", () -> admin.status().getOfflineShards() == 0);
  }

  /** From the first detection until the last fence was recorded. */
  Duration fencing() {
    return sinceDetection(recoveries().mapToLong(Recovery::getFencedMicros).max().orElseThrow());
  }

  /** From the first detection until the last command to open an orphan arrived. */
  Duration reassignment() {
    return sinceDetection(
        servers.all().stream()
            .mapToLong(server -> server.holdings().lastInheritedMicros())
            .max()
            .orElseThrow());
  }

  Duration sinceDetection(long wallMicros) {
    long detected = recoveries().mapToLong(Recovery::getDetectedMicros).min().orElseThrow();
    return Duration.of(wallMicros - detected, ChronoUnit.MICROS);
  }

  Duration sinceFault(long wallMicros) {
    return Duration.of(wallMicros - faultMicros, ChronoUnit.MICROS);
  }

  List<Long> incarnations() {
    return rack.stream().map(server -> server.holdings().incarnation()).toList();
  }

  /** They join again, with nothing. */
  void restart() {
    rack.stream().map(StandIn::join).toList().forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    logs.forEach(LogWriter::close);
  }

  private Stream<Recovery> recoveries() {
    List<String> names = rack.stream().map(StandIn::name).toList();
    return admin.status().getRecoveriesList().stream().filter(it -> names.contains(it.getServer()));
  }

  private int inherited() {
    return servers.all().stream().map(StandIn::holdings).mapToInt(Holdings::inherited).sum();
  }
}
