package io.refloat.coordinator.waves;

import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.wave.Notice;
import io.refloat.protocol.wave.WavesGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes the connections that a recovery will need, long before it does: a standby's to every
 * server, and those of each rack's relays to their neighbours. It visits one rack at a time, with
 * calls that change nothing, for as long as the coordinator's process lives.
 */
public final class ServerConnections implements AutoCloseable {
  private final Network network;
  private final Environment environment;
  private final Timeouts timeouts;
  private final int fewestToRelay;
  private final Supplier<SortedMap<String, List<Address>>> racks;
  private final BooleanSupplier isStandby;
  private volatile boolean closed;

  /** Each visit begins when the one before has ended. */
  private long visits;

  /** {@code racks} gives each one's servers, in the order that a {@link WaveSender} is given. */
  public ServerConnections(
      Network network,
      Environment environment,
      Timeouts timeouts,
      int fewestToRelay,
      Supplier<SortedMap<String, List<Address>>> racks,
      BooleanSupplier isStandby) {
    this.network = network;
    this.environment = environment;
    this.timeouts = timeouts;
    this.fewestToRelay = fewestToRelay;
    this.racks = racks;
    this.isStandby = isStandby;
    visitAfter(timeouts.silence());
  }

  @Override
  public void close() {
    closed = true;
  }

  private void visitAfter(Duration pause) {
    if (!closed) {
      environment.after(pause, () -> environment.start("connect-to-servers", this::visitNext));
    }
  }

  private void visitNext() {
    List<List<Address>> all = List.copyOf(racks.get().values());
    if (!all.isEmpty()) {
      visit(all.get((int) (visits++ % all.size())));
    }
    visitAfter(environment.stretched(timeouts.giveUp().dividedBy(Math.max(all.size(), 5))));
  }

  private void visit(List<Address> servers) {
    if (isStandby.getAsBoolean()) {
      servers.forEach(it -> NodeVersions.ask(network, it, timeouts.call()));
    } else if (servers.size() >= fewestToRelay && network.version().allows(Feature.RELAYED_WAVES)) {
      Notice nothing = Notice.getDefaultInstance();
      List<Letter> letters =
          servers.stream().map(it -> new Letter(it, "", nothing, nothing)).toList();
      for (Address relay : servers.subList(0, Math.min(WaveSender.RELAYS, servers.size()))) {
        var wave = new Wave(letters, relay).request(timeouts.late());
        network.call(relay, WavesGrpc.getPassMethod(), wave, timeouts.call());
      }
    }
  }
}
