package io.refloat.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.assignment.CommandRequests.Files;
import io.refloat.coordinator.assignment.PendingCommand.Kind;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.coordinator.waves.Letter;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.control.Close;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.Compact;
import io.refloat.protocol.control.Flush;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.Inquiry;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.wave.Answer;
import io.refloat.protocol.wave.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries orders to servers, again and again until they are done, and records what was done. Only
 * {@code DONE} proves anything: a refusal, an error or silence never counts as a close.
 */
final class CommandDispatcher {
  private static final Logger log = LoggerFactory.getLogger(CommandDispatcher.class);

  /** While there is no news at all. A wave's answers come together, so it has no such wait. */
  private static final Duration IDLE_HOLD = Duration.ofSeconds(1);

  private static final Backoff RETRY = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private static final Duration BREATH = Duration.ofMillis(1);

  /** Each move has calls of its own, so a server that stands still fails hundreds at once. */
  private static final long WARN_EVERY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Term term;
  private final PendingCommands pending;

  private final SlowOpenPolicy slowOpens;
  private final WalSplitPlanner tails;
  private final Handovers handovers;
  private final WaveSender waves;

  private final List<SentAhead> sentAhead = new ArrayList<>();

  /** The servers whose failed calls the log has just told of, and when. */
  private final Map<IncarnationId, Long> warnedNanos = new HashMap<>();

  /** Opens that were sent before the state had called for them. */
  private record SentAhead(
      List<ShardId> shards, long firstEpoch, CompletableFuture<CommandReply> reply) {}

  /** A command as the core saw it. Nothing in it changes, so any thread may encode it. */
  private record Due(
      PendingCommand.Need need,
      ShardState shard,
      boolean isNewOpen,
      boolean leavesFilesOut,
      Flush.Purpose purpose,
      Close close,
      boolean isDropped) {
    ShardCommand.Builder encode() {
      if (isNewOpen) {
        return CommandRequests.open(shard, leavesFilesOut ? Files.UNLISTED : Files.LOCATED)
            .setEpoch(shard.epoch().value());
      }
      var command =
          ShardCommand.newBuilder().setShardId(shard.id().value()).setEpoch(shard.epoch().value());
      return switch (need.kind()) {
        case OPEN -> command.setInquiry(Inquiry.getDefaultInstance());
        case FLUSH ->
            command.setFlush(
                Flush.newBuilder().setRequest(need.flushRequest()).setPurpose(purpose));
        case COMPACT -> command.setCompact(Compact.newBuilder().setRequest(need.flushRequest()));
        case CLOSE -> command.setClose(close);
        case DISCARD ->
            command.setClose(Close.newBuilder().setDiscard(true).setWithTable(isDropped));
      };
    }
  }

  CommandDispatcher(
      Term term,
      PendingCommands pending,
      SlowOpenPolicy slowOpens,
      WalSplitPlanner tails,
      Handovers handovers,
      WaveSender waves) {
    this.waves = waves;
    this.handovers = handovers;
    this.term = term;
    this.pending = pending;

    this.slowOpens = slowOpens;
    this.tails = tails;
  }

  /** Sends what is due, once the records that call for it are durable. */
  void sendDue(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    sentAhead.forEach(this::adopt);
    sentAhead.clear();
    ClusterState state = transaction.state();
    var requests = new CommandRequests(state, tails);
    for (List<PendingCommand> batch : pending.takeDue()) {
      ServerState server = state.servers().get(batch.getFirst().need.server());
      CommandRequest.Builder request = requestFor(state, server.incarnation(), batch, requests);
      List<Due> commands = batch.stream().map(it -> due(transaction, it)).toList();
      CallResult.Handler<CommandReply> handler = (next, answer) -> answered(next, batch, answer);
      Runnable call =
          () -> {
            commands.forEach(it -> request.addCommands(it.encode()));
            term.call(
                server,
                HostingGrpc.getCommandMethod(),
                request.build(),
                term.timeouts().call(),
                handler);
          };
      // Building and sending were two fifths of the core's work. Commands may arrive in any order.
      transaction.send(new Effect.Start(() -> term.environment().start("command", call)));
    }
  }

  /**
   * Returns what sends planned opens, which is to be run off the core's thread once their record is
   * durable. Their answers are taken up when the state has caught up.
   */
  Runnable prepareOpens(
      ClusterState state,
      FencedWalState log,
      HeirPlan plan,
      Map<Long, HeirPlan.Part> byFirstEpoch) {
    // It settles no earlier opens, since others that were sent ahead are not pending yet.
    var deadServers = new ArrayList<>(List.of(log.server()));
    deadServers.addAll(plan.earlierLogs());
    Notice shared =
        Letter.noticeOf(new CommandRequests(state, tails).knowing(log).heading(0, deadServers));
    var schemas = new HashMap<TableId, TableDescriptor>();
    plan.tables().forEach(it -> schemas.put(it, state.table(it).schema()));
    var letters = new ArrayList<Supplier<Letter>>();
    byFirstEpoch.forEach(
        (epoch, part) -> {
          var answer = new CompletableFuture<Answer>();
          ServerState heir = part.heir();
          sentAhead.add(new SentAhead(part.ids(), epoch, answer.thenApply(Answer::getCommand)));
          letters.add(
              () ->
                  new Letter(
                      heir.address(), heir.rack(), shared, opensOf(part, epoch, schemas), answer));
        });
    return () -> waves.send(letters.stream().map(Supplier::get).toList());
  }

  private Notice opensOf(
      HeirPlan.Part part, long firstEpoch, Map<TableId, TableDescriptor> schemas) {
    CommandRequest.Builder brief =
        CommandRequests.address(
            CommandRequest.newBuilder().setDraft(part.draft()).setFirstEpoch(firstEpoch),
            term.addressee(part.heir().incarnation()),
            part.shards(),
            table -> requireNonNull(schemas.get(table)));
    return Letter.noticeOf(
        part.endDraft() ? brief : DraftedOpens.spellOut(brief.build(), part.opens()).toBuilder());
  }

  /** If some are no longer wanted, the rest are simply sent again. */
  private void adopt(SentAhead sent) {
    List<PendingCommand> batch = pending.takeOpens(sent.shards(), sent.firstEpoch());
    if (!batch.isEmpty()) {
      term.whenAnswered(sent.reply(), (next, answer) -> answered(next, batch, answer));
    }
  }

  private Due due(
      Transaction<ClusterState, ClusterChange, Effect> transaction, PendingCommand command) {
    ClusterState state = transaction.state();
    ShardState shard = state.shard(command.need.shard());
    boolean isNewOpen = command.isNewOpen();
    return new Due(
        command.need,
        shard,
        isNewOpen,
        command.leavesFilesOut(),
        FlushPurposes.of(command.need, transaction),
        handovers.closeOf(state, shard),
        state.table(shard.table()).stage() == TableState.Stage.DROPPING);
  }

  /** All but the commands themselves. */
  private CommandRequest.Builder requestFor(
      ClusterState state,
      IncarnationId server,
      List<PendingCommand> batch,
      CommandRequests requests) {
    var request =
        requests
            .heading(batch.getFirst().calls, deadServersOf(state, batch))
            .setIdleWaitMillis((int) IDLE_HOLD.toMillis())
            .setOpensSettledBelow(
                pending.firstEpochOpening(server).orElse(state.counters().epoch() + 1));
    batch.forEach(order -> order.calls++);
    return CommandRequests.address(
        request,
        term.addressee(server),
        batch.stream().map(order -> state.shard(order.need.shard())).toList(),
        table -> state.table(table).schema());
  }

  /** Those in whose logs the shards that are to be opened have bequests. */
  private static List<IncarnationId> deadServersOf(ClusterState state, List<PendingCommand> batch) {
    return batch.stream()
        .filter(PendingCommand::isNewOpen)
        .flatMap(order -> state.shard(order.need.shard()).contents().bequests().stream())
        .map(UnflushedWalRef::server)
        .distinct()
        .toList();
  }

  private void answered(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<PendingCommand> batch,
      CallResult<CommandReply> answer) {
    CommandReply reply =
        answer instanceof CallResult.Replied(CommandReply it)
            ? it
            : CommandReply.getDefaultInstance();
    List<CommandResult> results = reply.getResultsList();
    var done = new ArrayList<ShardId>();
    var working = new ArrayList<PendingCommand>();
    var failed = new ArrayList<PendingCommand>();
    var reasons = new LinkedHashMap<String, List<PendingCommand>>();
    for (int i = 0; i < batch.size(); i++) {
      PendingCommand order = batch.get(i);
      if (!pending.isCurrent(order)) {
        continue;
      }
      if (results.size() != batch.size()) {
        failed.add(order);
        continue;
      }
      CommandResult.State state = results.get(i).getState();
      slowOpens.heard(order, reply.getProgress(), state == CommandResult.State.DONE);
      switch (state) {
        case DONE -> done.add(order.need.shard());
        case WORKING -> {
          order.begun = true;
          working.add(order);
        }
        case FAILED, UNRECOGNIZED -> {
          order.begun = false;
          order.failures++;
          order.foundServerFull = reply.getIsFull();
          failed.add(order);
          reasons.computeIfAbsent(results.get(i).getMessage(), _ -> new ArrayList<>()).add(order);
        }
      }
    }
    // Ever more seldom, since a call is repeated for as long as it fails.
    if (answer instanceof CallResult.Failed(Throwable cause)
        && !failed.isEmpty()
        && Integer.bitCount(failed.getFirst().calls) == 1
        && mayWarnOf(failed.getFirst().need.server())) {
      reasons.put(cause.toString(), failed);
    }
    reasons.forEach(CommandDispatcher::logFailure);
    if (!done.isEmpty()) {
      transaction.change(
          new ClusterChange.ShardsAdvanced(resultOf(batch.getFirst().need.kind()), done));
    }
    followUp(transaction, working, BREATH);
    followUp(transaction, failed, RETRY.after(batch.getFirst().calls));
  }

  private boolean mayWarnOf(IncarnationId server) {
    long now = term.nanos();
    warnedNanos.values().removeIf(then -> now - then >= WARN_EVERY_NANOS);
    return warnedNanos.putIfAbsent(server, now) == null;
  }

  /** One line for each reason, since a full server refuses thousands of opens. */
  private static void logFailure(String why, List<PendingCommand> orders) {
    String others = orders.size() == 1 ? "" : " (and " + (orders.size() - 1) + " more)";
    log.warn("{} failed: {}{}", orders.getFirst().need, why, others);
  }

  private static Advance resultOf(Kind kind) {
    return switch (kind) {
      case OPEN -> Advance.OPENED;
      case FLUSH, COMPACT -> Advance.FLUSHED;
      case CLOSE, DISCARD -> Advance.CLOSED;
    };
  }

  private void followUp(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<PendingCommand> orders,
      Duration delay) {
    if (!orders.isEmpty()) {
      transaction.after(delay, later -> askAgainOrGiveUp(later, orders));
    }
  }

  private void askAgainOrGiveUp(
      Transaction<ClusterState, ClusterChange, Effect> transaction, List<PendingCommand> orders) {
    var again = new ArrayList<PendingCommand>();
    var abandoned = new ArrayList<ShardId>();
    for (PendingCommand order : orders.stream().filter(pending::isCurrent).toList()) {
      if (!slowOpens.isHopeless(order)) {
        again.add(order);
      } else {
        abandoned.add(order.need.shard());
        slowOpens.abandon(order);
      }
    }
    pending.sendAgain(again);
    sendDue(transaction);
    if (!abandoned.isEmpty()) {
      log.warn(
          "Taking {} shards from {}, which fails or is far slower than its peers to open them",
          abandoned.size(),
          transaction.state().servers().get(orders.getFirst().need.server()));
      transaction.change(new ClusterChange.ShardsAdvanced(Advance.CLOSING, abandoned));
    }
  }
}
