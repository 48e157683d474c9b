package io.refloat.server;

import io.refloat.backup.FileCopier;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Beat;
import io.refloat.protocol.ClientClockService;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.clock.ClientClocksGrpc;
import io.refloat.protocol.probes.SilenceReports;
import io.refloat.server.bulkload.StagedFileService;
import io.refloat.server.lifecycle.ServerClock;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.server.lifecycle.TimeChecks;
import io.refloat.server.lifecycle.WitnessCalls;
import io.refloat.server.lifecycle.Witnesses;
import io.refloat.server.rpc.DataService;
import io.refloat.server.rpc.SlowRequestLog;
import io.refloat.server.scheduling.Examinee;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.server.tenants.AccessChecks;
import io.refloat.server.tenants.KnownRules;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.file.BlockCodec;
import io.refloat.storage.SharedStorage;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A storage server. It joins the cluster, hosts the shards that the coordinator gives it, and when
 * it has been fenced or has lost its log, joins again by itself. It keeps nothing on a local disk.
 */
public final class StorageServer implements AutoCloseable {
  private final Incarnations incarnations;
  private final Network.Listener listener;
  private final Address address;
  private final Thread joiner;
  private final Witnesses witnesses;
  private final RequestScheduler scheduler;

  private StorageServer(ProcessContext process) {
    ServerSettings settings = process.settings();
    Environment environment = process.environment();
    incarnations = new Incarnations(process);
    ServerMetrics.register(process, incarnations);
    witnesses = process.witnesses();
    scheduler = process.scheduler();
    var beat = new Beat(settings.gather(), environment);
    var routes = new Routes().keep(beat);
    var time =
        new TimeChecks(process.clock(), witnesses, environment.machine(), settings.timeouts());
    var slowLog =
        new SlowRequestLog(
            environment,
            settings.timeouts().slowRequest(),
            LoggerFactory.getLogger(SlowRequestLog.class)::info);
    new DataService(
            this::desk,
            time,
            process.scheduler(),
            environment,
            process.counters(),
            slowLog,
            beat,
            process.network())
        .addTo(routes, settings.arrivingBytes());
    new Examinee(scheduler, environment).addTo(routes);
    new HostingService(incarnations, process).addTo(routes);
    routes.add(
        ClientClocksGrpc.getCompareMethod(),
        new ClientClockService(process.clock().anchored(), environment, settings.timeouts())
            ::compare);
    new FileCopier(process.storage(), environment, scheduler::isBusy).addTo(routes);
    process.access().addTo(routes);
    new StagedFileService(
            this::desk,
            process.access(),
            process.clock(),
            time,
            process.storage(),
            process.coordinator(),
            process.budget(),
            scheduler,
            environment)
        .addTo(routes, settings.arrivingBytes());
    NodeVersions.addTo(routes, process.network().version());
    process.silence().subscribe(process.storage()::hint);
    new SilenceReports(process.silence(), environment, settings.timeouts()).addTo(routes);
    listener = process.network().listen(settings.identity().listen(), routes);
    address = settings.identity().advertisedWhenBoundTo(listener.address());
    witnesses.watch();
    joiner = environment.startDedicated("incarnations", () -> incarnations.run(address));
  }

  /**
   * Returns once the server listens; it joins when a coordinator answers. The network and the
   * storage remain the caller's to close.
   */
  public static StorageServer start(
      ServerSettings settings, Environment environment, Network network, SharedStorage storage) {
    BlockCodec.load(); // not in the middle of a recovery
    var coordinator = ActiveCoordinator.forServer(settings.coordinators(), network, environment);
    var budget = new MemoryBudget(environment, settings.budgetBytes());
    var rules = new KnownRules();
    var scheduler = new RequestScheduler(environment, budget, network.afterTurn(environment));
    rules.follow(scheduler.limits()::adopt);
    var clock = new ServerClock(environment, settings.identity().machine(), settings.timeouts());
    var silence = new SilenceFeed();
    var calls =
        new WitnessCalls(
            network,
            settings.identity().machine(),
            coordinator::addresses,
            storage,
            silence,
            environment,
            settings.timeouts());
    return new StorageServer(
        new ProcessContext(
            settings,
            environment,
            network,
            storage,
            coordinator,
            budget,
            scheduler,
            clock,
            new Witnesses(clock, calls, environment, settings.timeouts()),
            silence,
            rules,
            new AccessChecks(rules, environment),
            new ServerCounters()));
  }

  /** Where others reach this server. */
  public Address address() {
    return address;
  }

  /** Stops at once, without flushing. Its shards are recovered as they are after a crash. */
  @Override
  public void close() {
    incarnations.stop();
    joiner.interrupt();
    witnesses.close();
    listener.close();
    scheduler.close();
  }

  private DataService.@Nullable Desk desk() {
    Incarnation incarnation = incarnations.current();
    return incarnation == null ? null : incarnation.desk();
  }
}
