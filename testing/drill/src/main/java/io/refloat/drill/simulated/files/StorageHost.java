package io.refloat.drill.simulated.files;

import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;

/** A machine that runs one process of the file service, again and again. */
abstract class StorageHost {
  final Simulation simulation;
  final String name;
  final String rack;
  final SimulatedDisk.Durability durability = new SimulatedDisk.Durability();
  private final Duration syncLatency;
  private SimulatedNode process;
  private SimulatedDisk disk;

  StorageHost(Simulation simulation, String name, String rack) {
    this(simulation, name, rack, Duration.ofMillis(1));
  }

  StorageHost(Simulation simulation, String name, String rack, Duration syncLatency) {
    this.simulation = simulation;
    this.name = name;
    this.rack = rack;
    this.syncLatency = syncLatency;
    this.process = simulation.node(name);
    this.disk = new SimulatedDisk(process, syncLatency, durability);
  }

  final SimulatedDisk disk() {
    return disk;
  }

  /** The latest, which may be dead. */
  final SimulatedNode process() {
    return process;
  }

  /** Returns at once. The last process must be dead. */
  final void start() {
    SimulatedNode fresh = simulation.node(name);
    process = fresh;
    disk = new SimulatedDisk(fresh, syncLatency, durability);
    fresh.start("main", programOf(fresh));
  }

  final void kill() throws IOException {
    process.kill();
    disk.closeAll();
  }

  /** Nobody is told, until the host is reconnected. */
  final void losePower() throws IOException {
    simulation.links().isolate(name);
    kill();
    durability.losePower(simulation.random());
  }

  /** Gives back the real files that it holds open. */
  final void release() throws IOException {
    disk.closeAll();
    durability.writeBack();
  }

  abstract Runnable programOf(SimulatedNode fresh);

  @Override
  public final String toString() {
    return name;
  }
}
