package io.refloat.drill.standin;

import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.backup.BackupsGrpc;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.ManifestPlace;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.probes.ProbePort;
import io.refloat.protocol.silence.SilenceGrpc;
import io.refloat.protocol.silence.SilenceReportReply;
import io.refloat.protocol.waves.WaveService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A server that holds no data and writes no log. For any thread. */
public final class StandIn implements AutoCloseable {
  private static final Duration HEARTBEAT_EVERY = Duration.ofMillis(250);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int BEATS_PER_REPORT = 20;
  private static final CommandResult DONE =
      CommandResult.newBuilder().setState(CommandResult.State.DONE).build();

  private final Environment environment = Environment.system();
  private final DraftedOpens drafts = new DraftedOpens(environment, Timeouts.DEFAULT);
  private final String name;
  private final String rack;
  private final Manner manner;
  private final ActiveCoordinator coordinator;
  private final Network.Listener listener;
  private final AtomicInteger evictions = new AtomicInteger();
  private final StandInFiles files;
  private volatile Holdings holdings;
  private volatile boolean flushing;
  private volatile boolean silent;
  private volatile Optional<ProbePort> echoes;

  /** How much a stand-in has to say for itself. */
  public enum Manner {
    /** It sends bare heartbeats, and reports files only when told to. */
    QUIET,
    /**
     * Like a server whose shards all take writes, it reports loads and a manifest every 5 s, and a
     * file before each flush or close is done.
     */
    BUSY
  }

  /** It listens at once, and does nothing more until it {@linkplain #join joins}. */
  StandIn(
      String name,
      String rack,
      Manner manner,
      StandInFiles files,
      CallCounts calls,
      Network network,
      ActiveCoordinator coordinator) {
    this.files = files;
    this.holdings = new Holdings(0, files);
    this.name = name;
    this.rack = rack;
    this.manner = manner;
    this.coordinator = coordinator;
    var routes =
        new Routes()
            .add(HostingGrpc.getCommandMethod(), ask -> silent ? never() : obey(drafts.expand(ask)))
            .add(HostingGrpc.getAttendMethod(), ask -> silent ? never() : attend(ask))
            .add(HostingGrpc.getPrepareMethod(), ask -> answer(drafts.keep(ask)))
            .add(
                SilenceGrpc.getReportMethod(),
                _ -> answer(SilenceReportReply.getDefaultInstance()));
    routes.add(BackupsGrpc.getCopyFilesMethod(), new StandInCopier(files)::copy);
    WaveService.addTo(routes, network, environment, Timeouts.DEFAULT);
    listener = network.listen(new Address("127.0.0.1", 0), calls.around(routes));
    echoes = network instanceof GrpcNetwork own ? own.probePort() : Optional.empty();
  }

  public String name() {
    return name;
  }

  public String rack() {
    return rack;
  }

  /** What its present incarnation has. */
  public Holdings holdings() {
    return holdings;
  }

  /** How often it was told that it had been declared dead. It joins again each time. */
  int evictions() {
    return evictions.get();
  }

  /** Begins a new incarnation with nothing, as a process does that has just started. */
  public CompletableFuture<Void> join() {
    holdings = new Holdings(0, files);
    if (silent) {
      echoes = echoes.map(_ -> echoAgain());
    }
    silent = false;
    var request =
        JoinRequest.newBuilder()
            .setName(name)
            .setRack(rack)
            .setAddress(listener.address().toString())
            .setToken(environment.random().nextLong())
            .build();
    return ask(MembershipGrpc.getJoinMethod(), request)
        .thenAccept(
            reply -> {
              var fresh = new Holdings(reply.getIncarnation(), files);
              holdings = fresh;
              beat(fresh, 1 + environment.random().nextInt(BEATS_PER_REPORT));
            });
  }

  /** Sends nothing and answers nothing until it joins again, though its connections stay open. */
  public void fallSilent() {
    silent = true;
    echoes.ifPresent(ProbePort::close);
  }

  private ProbePort echoAgain() {
    try {
      return ProbePort.open(listener.address(), environment);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a busy one also flushes a shard every 5 s, as one of Tidewell's does. */
  void setFlushing(boolean on) {
    flushing = on;
  }

  /** Reports new files for up to {@code most} shards in one call, and counts those recorded. */
  CompletableFuture<Long> report(int most, int files) {
    Holdings now = holdings;
    return report(now, now.nextReports(most, files));
  }

  @Override
  public void close() {
    fallSilent();
    listener.close();
  }

  private CompletableFuture<Long> report(Holdings of, List<FileChange> changes) {
    var request = RecordFilesRequest.newBuilder().setIncarnation(of.incarnation());
    List<String> added =
        changes.stream()
            .flatMap(it -> it.getAddedList().stream())
            .map(SortedFile::getPath)
            .toList();
    return files
        .commit()
        .apply(added)
        .thenCompose(
            _ -> ask(MembershipGrpc.getRecordFilesMethod(), request.addAllChanges(changes).build()))
        .thenApply(
            reply -> {
              of.reported(changes);
              return reply.getRecordedList().stream().filter(recorded -> recorded).count();
            });
  }

  private void beat(Holdings of, long number) {
    if (!speaksFor(of)) {
      return;
    }
    var request = HeartbeatRequest.newBuilder().setIncarnation(of.incarnation());
    if (manner == Manner.BUSY && number % BEATS_PER_REPORT == 0) {
      request.addAllLoads(of.loads());
      reportManifest(of, number / BEATS_PER_REPORT);
      if (flushing) {
        report(of, of.nextReports(1, 1));
      }
    }
    coordinator
        .call(MembershipGrpc.getHeartbeatMethod(), request.build(), HEARTBEAT_TIMEOUT)
        .whenComplete(
            (reply, _) -> {
              if (reply != null && reply.getDismissed() && speaksFor(of)) {
                evictions.incrementAndGet();
                join();
              } else {
                environment.after(HEARTBEAT_EVERY, () -> beat(of, number + 1));
              }
            });
  }

  private boolean speaksFor(Holdings incarnation) {
    return !silent && incarnation.equals(holdings);
  }

  private void reportManifest(Holdings of, long file) {
    var request =
        RecordManifestRequest.newBuilder()
            .setIncarnation(of.incarnation())
            .setManifest(ManifestPlace.newBuilder().setFile(file).setLocator(EmptyShard.LOCATOR));
    files
        .commit()
        .apply(List.of(StorageLayout.aheadFile(of.incarnation(), file)))
        .thenCompose(_ -> ask(MembershipGrpc.getRecordManifestMethod(), request.build()));
  }

  private CompletableFuture<AttendReply> attend(AttendRequest request) {
    holdings.admit(request.getTo());
    var reply = new CompletableFuture<AttendReply>();
    environment.after(
        Duration.ofMillis(request.getWaitMillis()),
        () -> {
          if (!silent) {
            reply.complete(AttendReply.getDefaultInstance());
          }
        });
    return reply;
  }

  private CompletableFuture<CommandReply> obey(CommandRequest request) {
    Holdings now = holdings;
    now.admit(request.getTo());
    List<FileChange> flushes =
        manner == Manner.BUSY ? now.flushesFor(request.getCommandsList()) : List.of();
    CompletableFuture<Long> flushed =
        flushes.isEmpty() ? CompletableFuture.completedFuture(0L) : report(now, flushes);
    return flushed.thenApply(
        _ -> {
          now.obey(request.getCommandsList(), environment.wallMicros());
          return CommandReply.newBuilder()
              .addAllResults(Collections.nCopies(request.getCommandsCount(), DONE))
              .build();
        });
  }

  private <Q, R> CompletableFuture<R> ask(MethodDescriptor<Q, R> method, Q request) {
    return coordinator.call(method, request, PATIENCE);
  }

  private <R> CompletableFuture<R> answer(R reply) {
    return silent ? never() : CompletableFuture.completedFuture(reply);
  }

  private static <R> CompletableFuture<R> never() {
    return new CompletableFuture<>();
  }
}
