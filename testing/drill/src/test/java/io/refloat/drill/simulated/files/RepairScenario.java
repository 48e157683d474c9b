package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.Segment;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.LossConsent;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/** A simulated file service with some files in it, which must all read well at the end. */
final class RepairScenario {
  static final Duration SECOND = Duration.ofSeconds(1);
  static final Duration WAIT = Duration.ofSeconds(20);

  final SimulatedFileService service;
  final Path folder;
  final SimulatedNode driver;
  final FileService client;
  final List<StoragePath> files = new ArrayList<>();

  interface Script {
    void play(RepairScenario scenario) throws IOException, InterruptedException;
  }

  private RepairScenario(SimulatedFileService service, Path folder) {
    this.folder = folder;
    this.service = service;
    this.driver = service.simulation.driver();
    this.client = service.connect();
  }

  static void run(Path scratch, int racks, int nodes, Script script) {
    run(scratch, 0, racks, nodes, script);
  }

  /** Plays it at the oldest version at which a cluster can run, and at the newest. */
  static void run(Path scratch, int zones, int racks, int nodes, Script script) {
    run(ClusterVersion.OLDEST_RUNNING, scratch.resolve("oldest"), zones, racks, nodes, script);
    runAtNewest(scratch, zones, racks, nodes, script);
  }

  /** For what an earlier version does not promise. */
  static void runAtNewest(Path scratch, int racks, int nodes, Script script) {
    runAtNewest(scratch, 0, racks, nodes, script);
  }

  static void runAtNewest(Path scratch, int zones, int racks, int nodes, Script script) {
    run(ClusterVersion.NEWEST, scratch.resolve("newest"), zones, racks, nodes, script);
  }

  private static void run(
      ClusterVersion version, Path scratch, int zones, int racks, int nodes, Script script) {
    var knobs =
        new FileServiceKnobs(
            racks, nodes, 3, Duration.ofMillis(8), WAIT, SECOND, 1, Timeouts.DEFAULT, zones);
    Simulation.run(
        1,
        simulation -> {
          var service = new SimulatedFileService(simulation, knobs, scratch, version);
          service.start();
          CopyAudit.start(service);
          simulation.driver().sleep(SECOND.multipliedBy(3));
          var scenario = new RepairScenario(service, scratch);

          script.play(scenario);
          scenario.files.forEach(scenario::verify);
          service.release();
        });
  }

  void write(int count, int bytesEach) {
    for (int i = 0; i < count; i++) {
      var path = new StoragePath("file-" + files.size());
      try (FileWriter writer = client.createFile(path)) {
        writer.write(contentOf(path, bytesEach));
        writer.commit();
      }
      files.add(path);
    }
  }

  /** As an operator does who does not vouch that any server is off. */
  void acceptLoss(Set<StoragePath> paths) {
    client.acceptLoss(paths, new LossConsent(client.silentNodes(), false));
  }

  CatalogStatus status() {
    return service.catalog.status(WAIT);
  }

  void set(RepairSettings.Builder change) {
    service.catalog.setRepair(change.build(), WAIT);
  }

  List<String> holdersOf(StoragePath path) {
    var request = LookupRequest.newBuilder().setPath(path.name()).build();
    return service
        .catalog
        .call(CatalogGrpc.getLookupMethod(), request, WAIT)
        .getFile()
        .getCopiesList()
        .stream()
        .map(Copy::getNode)
        .toList();
  }

  SegmentId segmentOf(StoragePath file) {
    var request = LookupRequest.newBuilder().setPath(file.name()).build();
    return SegmentId.of(
        service.catalog.call(CatalogGrpc.getLookupMethod(), request, WAIT).getFile().getId());
  }

  /** Has a client of its own append some entries to a new log, and lets its spares be made. */
  LogWriter startLog(StoragePath path, int entries) throws InterruptedException {
    LogWriter writer = service.connect().createLog(path);
    for (int i = 0; i < entries; i++) {
      writer.append(new byte[] {(byte) i}).join();
    }
    driver.sleep(SECOND);
    return writer;
  }

  /** How many entries can really be read of a fenced log. */
  int entriesIn(StoragePath path, FencedLog log) {
    int count = 0;
    for (FencedLog.Span span : log.spans()) {
      LogReader reader = client.readSpan(path, span);
      while (reader.next(SECOND) instanceof LogReader.Entries more) {
        count += more.entries().size();
      }
    }
    return count;
  }

  /** The first byte of each entry that is read, as a number. */
  String firstBytesOf(StoragePath path, FencedLog log) {
    var digits = new StringBuilder();
    for (FencedLog.Span span : log.spans()) {
      LogReader reader = client.readSpan(path, span);
      while (reader.next(SECOND) instanceof LogReader.Entries more) {
        more.entries().forEach(entry -> digits.append(entry[0]));
      }
    }
    return digits.toString();
  }

  List<Segment> segmentsOf(StoragePath log) {
    var request = LookupRequest.newBuilder().setPath(log.name()).build();
    return service
        .catalog
        .call(CatalogGrpc.getLookupMethod(), request, WAIT)
        .getLog()
        .getSegmentsList();
  }

  /** Fails if anything is called lost within that time. */
  void assertNothingLostFor(Duration time) throws InterruptedException {
    for (long start = driver.nanos(); driver.since(start).compareTo(time) < 0; ) {
      assertThat(client.listLost("", 10)).isEmpty();
      driver.sleep(SECOND.dividedBy(5));
    }
  }

  FileNodeHost node(String name) {
    return service.fileNodes.stream()
        .filter(node -> node.name.equals(name))
        .findAny()
        .orElseThrow();
  }

  /** The catalog hears no heartbeat of it, but can still call it. */
  void ignoreCallsFrom(String node) {
    service
        .consensus
        .members()
        .forEach(member -> service.simulation.links().ignore(node, member.name));
  }

  /** Neither can call the other. Clients reach both. */
  void cutOffFromCatalog(String node) {
    ignoreCallsFrom(node);
    service
        .consensus
        .members()
        .forEach(member -> service.simulation.links().ignore(member.name, node));
  }

  void restartLeader() throws IOException, InterruptedException {
    status();
    CatalogHost leader = service.consensus.leader().orElseThrow();
    leader.kill();
    driver.sleep(SECOND);
    leader.start();
  }

  /** Says how long it took. */
  Duration await(int seconds, Predicate<CatalogStatus> done) throws InterruptedException {
    long start = driver.nanos();
    for (CatalogStatus now = status(); !done.test(now); now = status()) {
      driver.sleep(SECOND.dividedBy(5));
      assertThat(driver.since(start)).as("%s", now).isLessThan(SECOND.multipliedBy(seconds));
    }
    return driver.since(start);
  }

  static boolean isWhole(CatalogStatus status) {
    return !status.getSurveying() && status.getUnderReplicated() == 0;
  }

  void verify(StoragePath path) {
    var reader = client.openFile(path);
    int length = (int) reader.length();
    assertThat(reader.read(0, length)).isEqualTo(contentOf(path, length));
  }

  private static ByteBuffer contentOf(StoragePath path, int length) {
    byte[] bytes = new byte[length];
    new Random(path.name().hashCode()).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
