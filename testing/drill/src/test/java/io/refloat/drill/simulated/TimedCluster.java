package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;

/** Machines with one table whose cells expire, and what the tests of time do to them. */
final class TimedCluster {
  interface Script {
    void run(TimedCluster cluster) throws InterruptedException;
  }

  final Simulation simulation;
  final Machines machines;
  final Table table;

  TimedCluster(Simulation simulation, Machines machines, Duration maxAge)
      throws InterruptedException {
    this.simulation = simulation;
    this.machines = machines;
    machines.client.admin().run(OperationRequest.createTable("t", family(maxAge), List.of()));
    table = machines.client.table("t");
    sleep(ofSeconds(3));
  }

  void limitAge(Duration maxAge) {
    machines.client.admin().run(OperationRequest.alterTable("t", family(maxAge), List.of()));
  }

  void moveTo(Machine machine) {
    var move = OperationRequest.moveShard("t", copyFromUtf8("r"), machine.toString());
    machines.client.admin().run(move);
  }

  void drain(Machine machine) {
    machines.client.admin().run(OperationRequest.drainServer(machine.toString()));
  }

  void cutPower(Duration length) throws InterruptedException {
    machines.all.forEach(Machine::cutPower);
    sleep(length);
  }

  void start(Duration clockError, int... which) {
    for (int index : which) {
      machines.all.get(index).setClockError(clockError);
      machines.all.get(index).start();
    }
  }

  void expireUnrecordedOnTheLastMachineAndCutPower(String row) throws InterruptedException {
    moveTo(machines.all.getLast());
    put(row);
    machines.all.forEach(Machine::killCoordinator);
    machines.faultsOfStorage =
        Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
    sleep(ofMinutes(2));
    cutPower(ofSeconds(1));
  }

  /** Calls to this machine and the later ones are not even refused. */
  void silenceFrom(int first) {
    machines.all.stream().skip(first).forEach(it -> simulation.links().isolate(it.toString()));
  }

  void restartAfter(Duration outage) throws InterruptedException {
    cutPower(outage);
    machines.all.forEach(Machine::start);
  }

  /** Waits until it is past its first minute, in which it takes the time from any server. */
  SimulatedNode leaveOneCoordinator() throws InterruptedException {
    machines.all.get(1).killCoordinator();
    sleep(ofSeconds(70));
    return machines.all.getFirst().coordinator();
  }

  /** The first has the table and the only coordinator, and wakes after 45 s. Gives the rest. */
  List<SimulatedNode> suspendTheFirstMachineAndPauseTheRest() throws InterruptedException {
    return suspendTheFirstMachineAndPauseTheRest(() -> {});
  }

  List<SimulatedNode> suspendTheFirstMachineAndPauseTheRest(Runnable then)
      throws InterruptedException {
    Machine first = machines.all.getFirst();
    leaveOneCoordinator();
    moveTo(first);
    put("learns where the shard is");
    List<SimulatedNode> rest = machines.all.stream().skip(1).map(Machine::server).toList();
    first.processes().forEach(SimulatedNode::suspend);
    rest.forEach(SimulatedNode::pause);
    then.run();
    sleep(ofSeconds(45));
    first.processes().forEach(SimulatedNode::resume);
    return rest;
  }

  /** Leaves no coordinator running. */
  void expireAfterAnUnheardStep(String row) throws InterruptedException {
    put(row);
    setClocks(ofHours(2));
    sleep(ofSeconds(55));
    machines.loseRepliesToHeartbeats = true;
    sleep(ofSeconds(10));
    machines.all.forEach(Machine::killCoordinator);
    machines.loseRepliesToHeartbeats = false;
    sleep(ofSeconds(56));
    assertThat(has(row)).isFalse();
  }

  SimulatedNode ownerOfTheTable() {
    return machines.all.stream()
        .map(Machine::server)
        .filter(server -> server.metrics().value("refloat_server_shards") > 0)
        .findFirst()
        .orElseThrow();
  }

  void setClocks(Duration error) {
    machines.all.forEach(machine -> machine.setClockError(error));
  }

  long count() {
    return table.increment(copyFromUtf8("counter"), "f", copyFromUtf8("n"), 1);
  }

  void put(String row) {
    table.write(RowChange.of(row).put("f", "q", "v"));
  }

  /** With a timestamp from the client's clock, which is right. */
  void putAged(String row, Duration age) {
    long timestamp = simulation.driver().wallMicros() - age.toMillis() * 1_000;
    table.write(RowChange.of(row).put("f", copyFromUtf8("q"), timestamp, copyFromUtf8("v")));
  }

  boolean has(String row) {
    return table.get(row).isPresent();
  }

  /** In seconds. */
  long errorOfANewTimestamp() {
    put("probe");
    long picked = table.get("probe").orElseThrow().cells().getFirst().timestampMicros();
    return Math.round((picked - simulation.driver().wallMicros()) / 1e6);
  }

  void sleep(Duration duration) throws InterruptedException {
    simulation.driver().sleep(duration);
  }

  static long stampOfAPut(Table table, String row) {
    table.write(RowChange.of(row).put("f", "q", "v"));
    return table.get(row).orElseThrow().cells().getFirst().timestampMicros();
  }

  static List<Family> family(Duration maxAge) {
    return List.of(Family.named("f").withMaxAge(maxAge));
  }
}
