package io.refloat.drill.simulated;

import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.Network;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.protocol.control.FetchEditsRequest;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.silence.SilenceReport;
import io.refloat.protocol.wave.Notice;
import io.refloat.protocol.wave.Recipient;
import io.refloat.protocol.wave.WaveRequest;
import io.refloat.protocol.waves.Notices;
import io.refloat.server.manifest.CheckpointReader;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.InlineSpans;
import io.refloat.storage.Locator;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Overhears what coordinators order servers to do, and what servers ask of others. */
final class Wiretap {
  private final Set<Long> epochsClosed = new HashSet<>();
  private final SharedStorage storage;
  private final Environment clock;
  private final DraftedOpens drafts;
  private final Set<Long> recoveredFromRuns = new HashSet<>();
  private final Set<Long> recoveredUnsplit = new HashSet<>();
  private final Set<Long> recoveredThroughSplitters = new HashSet<>();
  private final Map<String, Order> lastOrderToInherit = new HashMap<>();
  private final Map<Long, CommandRequest> opensByEpoch = new HashMap<>();
  private final Set<SilenceReport> quickVerdicts = new HashSet<>();
  private final Set<Long> handovers = new HashSet<>();
  private final Set<Long> closingCheckpoints = new HashSet<>();
  private String table = "";
  private Consumer<String> listener = _ -> {};
  private Consumer<List<String>> recoveryListener = _ -> {};
  private Consumer<String> manifestListener = _ -> {};
  private Runnable coldStartListener = () -> {};
  private BiConsumer<Address, WaveRequest> waveListener = (_, _) -> {};
  private long coldStarts;

  private record Call(Address to, Object request) {}

  private record Order(CompletableFuture<?> reply, long dueNanos) {}

  Wiretap(SharedStorage storage, Environment clock) {
    this.storage = storage;
    this.clock = clock;
    drafts = new DraftedOpens(clock, Timeouts.DEFAULT);
  }

  Reached recoveries() {
    return new Reached(
        recoveredFromRuns.size(),
        recoveredUnsplit.size(),
        recoveredThroughSplitters.size(),
        0,
        0,
        quickVerdicts.size(),
        handovers.size(),
        closingCheckpoints.size());
  }

  /** Whether the server has yet to answer an order to open shards that have bequests. */
  boolean isInheriting(String host) {
    Order order = lastOrderToInherit.get(host);
    // The answer to a coordinator that has died never comes.
    return order != null && !order.reply().isDone() && clock.nanos() - order.dueNanos() < 0;
  }

  /** Tells {@code listener} the host of each server whose report of a manifest has just left. */
  void onManifest(Consumer<String> listener) {
    manifestListener = listener;
  }

  /** Tells {@code listener} the host of each first order to close a shard of {@code table}. */
  void onClose(String table, Consumer<String> listener) {
    this.table = table;
    this.listener = listener;
  }

  /** Tells {@code listener} the hosts of the heir and the splitters in each order to inherit. */
  void onInheritance(Consumer<List<String>> listener) {
    recoveryListener = listener;
  }

  /** Runs {@code listener} when the first server reports a new cold start. */
  void onColdStart(Runnable listener) {
    coldStartListener = listener;
  }

  /** Tells {@code listener} of each wave that leaves a coordinator, and of its relay. */
  void onWave(BiConsumer<Address, WaveRequest> listener) {
    waveListener = listener;
  }

  private static long coldStartsIn(HeartbeatRequest beat) {
    return TimeSteps.coldStartsIn(beat.getClock().getSteps());
  }

  Network on(SimulatedNode node) {
    return new ForwardingNetwork(node.network()) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        List<Call> calls =
            callsIn(to, request).map(it -> new Call(it.to(), meaningOf(it.request()))).toList();
        for (Call call : calls) {
          if (call.request() instanceof CommandRequest order) {
            overhear(call.to(), order);
          }
        }
        if (request instanceof WaveRequest wave && wave.getSharedCount() > 0) {
          waveListener.accept(to, wave);
        }
        CompletableFuture<R> reply = network.call(to, method, request, timeout);
        calls.forEach(it -> noteSent(node.host(), it.to(), it.request(), reply));
        return reply;
      }
    };
  }

  /** A wave counts as its notices, but only when it leaves the coordinator with shared parts. */
  private static Stream<Call> callsIn(Address to, Object request) {
    if (!(request instanceof WaveRequest wave) || wave.getSharedCount() == 0) {
      return Stream.of(new Call(to, request));
    }
    var calls = Stream.<Call>builder();
    for (Recipient recipient : wave.getRecipientsList()) {
      Address address =
          recipient.getAddress().isEmpty() ? to : Address.parse(recipient.getAddress());
      for (Notice notice : recipient.getNoticesList()) {
        calls.add(new Call(address, requestIn(Notices.whole(notice, wave))));
      }
    }
    return calls.build();
  }

  private static Object requestIn(Notice notice) {
    return switch (notice.getKindCase()) {
      case SILENCE -> notice.getSilence();
      case PREPARE -> notice.getPrepare();
      case COMMAND -> notice.getCommand();
      case KIND_NOT_SET -> notice;
    };
  }

  private Object meaningOf(Object request) {
    return request instanceof CommandRequest order
        ? spelledOut(drafts.find(order).orElse(order))
        : request;
  }

  /** An inquiry counts as the open that it stands for, with that one's dead logs. */
  private CommandRequest spelledOut(CommandRequest order) {
    var logs = new LinkedHashSet<>(order.getDeadLogsList());
    for (ShardCommand command : order.getCommandsList()) {
      if (command.hasOpen()) {
        opensByEpoch.put(command.getEpoch(), order);
      } else if (command.hasInquiry()) {
        logs.addAll(opensByEpoch.getOrDefault(command.getEpoch(), order).getDeadLogsList());
      }
    }
    for (DeadLog log : List.copyOf(logs)) {
      if (isHandover(log)) {
        handovers.add(log.getIncarnation());
        logs.remove(log);
      } else if (StorageLayout.isClosingCheckpoint(log.getIncarnation())) {
        closingCheckpoints.add(log.getIncarnation());
        logs.remove(log);
      }
    }
    return order.toBuilder().clearDeadLogs().addAllDeadLogs(logs).build();
  }

  /** Such a log has its edits in place of a locator. It is no recovery's. */
  private static boolean isHandover(DeadLog log) {
    return log.getTailList().stream()
        .map(it -> new Span(0, 1, it.getBytes(), Locator.fromBytes(it.getLocator().toByteArray())))
        .anyMatch(it -> InlineSpans.entryOf(it).isPresent());
  }

  private void noteSent(String from, Address to, Object request, CompletableFuture<?> reply) {
    switch (request) {
      case CommandRequest order when order.getDeadLogsCount() > 0 -> {
        int heldMillis = order.getWaitMillis() + order.getIdleWaitMillis();
        long dueNanos = clock.nanos() + Duration.ofMillis(heldMillis).toNanos();
        lastOrderToInherit.put(to.host(), new Order(reply, dueNanos));
      }
      case FetchEditsRequest fetch -> reply.thenAccept(answer -> noteFetched(fetch, answer));
      case HeartbeatRequest beat when coldStartsIn(beat) > coldStarts -> {
        coldStarts = coldStartsIn(beat);
        coldStartListener.run();
      }
      case SilenceReport report when report.getLostCount() > 0 -> quickVerdicts.add(report);
      case PrepareRequest prepare -> drafts.keep(prepare);
      case RecordManifestRequest _ -> manifestListener.accept(from);
      default -> {}
    }
  }

  private void noteFetched(FetchEditsRequest fetch, Object answer) {
    if (answer instanceof FetchEditsReply edits && edits.getGroupsCount() > 0) {
      recoveredThroughSplitters.add(fetch.getDeadIncarnation());
    }
  }

  private boolean needsRuns(CommandRequest order, DeadLog log) {
    long dead = log.getIncarnation();
    var manifest = new CheckpointReader(storage, dead, ManifestLocation.decode(log.getManifest()));
    try {
      return order.getCommandsList().stream()
          .flatMap(command -> command.getOpen().getBequestsList().stream())
          .filter(bequest -> bequest.getDeadIncarnation() == dead)
          .map(
              bequest ->
                  manifest.runsOf(new Epoch(bequest.getEpoch()), bequest.getFlushedThrough()))
          .anyMatch(runs -> !runs.isEmpty());
    } catch (StorageException | CorruptDataException _) {
      return false; // the order is stale, or else the heir will meet the same failure
    }
  }

  private void overhear(Address to, CommandRequest order) {
    if (order.getDeadLogsCount() > 0) {
      Stream<String> splitters =
          order.getDeadLogsList().stream()
              .flatMap(log -> log.getSplittersList().stream())
              .map(splitter -> Address.parse(splitter.getAddress()).host());
      recoveryListener.accept(Stream.concat(Stream.of(to.host()), splitters).toList());
    }
    for (DeadLog log : order.getDeadLogsList()) {
      if (log.hasManifest() && needsRuns(order, log)) {
        recoveredFromRuns.add(log.getIncarnation());
      }
      if (!log.hasManifest() && log.getTailList().stream().anyMatch(it -> it.getBytes() > 0)) {
        recoveredUnsplit.add(log.getIncarnation());
      }
    }
    if (order.getSchemasList().stream().anyMatch(schema -> schema.getName().equals(table))) {
      for (ShardCommand command : order.getCommandsList()) {
        if (command.hasClose() && epochsClosed.add(command.getEpoch())) {
          listener.accept(to.host());
        }
      }
    }
  }
}
