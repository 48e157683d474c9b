package io.refloat.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.assignment.PendingCommand.Kind;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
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
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.control.Close;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.Compact;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.Flush;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.Inquiry;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries orders to servers, again and again until they are done, and records what was done. Only
 * {@code DONE} proves anything: a refusal, an error or silence never counts as a close.
 */
final class CommandDispatcher {
  private static final Logger log = LoggerFactory.getLogger(CommandDispatcher.class);

  /** Short, so that one slow command does not keep back the news of the others. */
  private static final Backoff HOLD = new Backoff(Duration.ofMillis(50), Duration.ofMillis(100));

  /** Longer, while there is no news at all. */
  private static final Duration IDLE_HOLD = Duration.ofSeconds(1);

  private static final Backoff RETRY = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private static final Duration BREATH = Duration.ofMillis(1);

  private final Term term;
  private final PendingCommands pending;

  private final SlowOpenPolicy slowOpens;
  private final WalSplitPlanner tails;
  private final Handovers handovers;

  private final List<SentAhead> sentAhead = new ArrayList<>();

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
      boolean mayHandOver,
      boolean isDropped) {
    ShardCommand.Builder encode() {
      var command =
          ShardCommand.newBuilder().setShardId(shard.id().value()).setEpoch(shard.epoch().value());
      if (isNewOpen && leavesFilesOut) {
        return command.setOpenUnlisted(StateWire.open(shard, List.of()));
      }
      return switch (need.kind()) {
        case OPEN ->
            isNewOpen
                ? command.setOpen(StateWire.open(shard))
                : command.setInquiry(Inquiry.getDefaultInstance());
        case FLUSH ->
            command.setFlush(
                Flush.newBuilder().setRequest(need.flushRequest()).setPurpose(purpose));
        case COMPACT -> command.setCompact(Compact.newBuilder().setRequest(need.flushRequest()));
        case CLOSE -> command.setClose(Close.newBuilder().setMayHandOver(mayHandOver));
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
      Handovers handovers) {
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
    var described = new HashMap<IncarnationId, DeadLog>();
    Function<IncarnationId, DeadLog> deadLogs =
        dead ->
            described.computeIfAbsent(
                dead, _ -> tails.describe(state, state.deadLog(dead).orElseThrow()));
    for (List<PendingCommand> batch : pending.takeDue()) {
      ServerState server = state.servers().get(batch.getFirst().need.server());
      CommandRequest.Builder request = requestFor(state, server.incarnation(), batch, deadLogs);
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
    CommandRequest.Builder heading = heading(state, 0).addDeadLogs(tails.describe(state, log));
    for (IncarnationId earlier : plan.earlierLogs()) {
      heading.addDeadLogs(tails.describe(state, state.deadLog(earlier).orElseThrow()));
    }
    CommandRequest common = heading.build();
    var schemas = new HashMap<TableId, TableDescriptor>();
    plan.tables().forEach(it -> schemas.put(it, state.table(it).schema()));
    var durable = new CompletableFuture<Boolean>();
    byFirstEpoch.forEach(
        (epoch, part) ->
            sentAhead.add(
                new SentAhead(
                    part.ids(),
                    epoch,
                    durable.thenCompose(_ -> send(part, epoch, common, schemas)))));
    return () -> durable.complete(true);
  }

  private CompletableFuture<CommandReply> send(
      HeirPlan.Part part,
      long firstEpoch,
      CommandRequest common,
      Map<TableId, TableDescriptor> schemas) {
    CommandRequest.Builder brief =
        common.toBuilder()
            .setTo(term.addressee(part.heir().incarnation()))
            .setDraft(part.draft())
            .setFirstEpoch(firstEpoch);
    part.tables()
        .forEach(it -> brief.addSchemas(StateWire.schemaToServe(requireNonNull(schemas.get(it)))));
    CommandRequest request =
        part.isKept().get() ? brief.build() : DraftedOpens.spellOut(brief.build(), part.opens());
    return term.network()
        .call(
            part.heir().address(), HostingGrpc.getCommandMethod(), request, term.timeouts().call());
  }

  /** If some are no longer wanted, the rest are simply sent again. */
  private void adopt(SentAhead sent) {
    List<PendingCommand> batch = pending.takeOpens(sent.shards(), sent.firstEpoch());
    if (!batch.isEmpty()) {
      term.whenAnswered(sent.reply(), (next, answer) -> answered(next, batch, answer));
    }
  }

  private static CommandRequest.Builder heading(ClusterState state, int earlierCalls) {
    return CommandRequest.newBuilder()
        .setSteps(state.time().steps().count())
        .setWaitMillis((int) HOLD.after(earlierCalls + 1).toMillis())
        .setIdleWaitMillis((int) IDLE_HOLD.toMillis());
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
        handovers.isAllowed(state, shard),
        state.table(shard.table()).stage() == TableState.Stage.DROPPING);
  }

  /** All but the commands themselves. */
  private CommandRequest.Builder requestFor(
      ClusterState state,
      IncarnationId server,
      List<PendingCommand> batch,
      Function<IncarnationId, DeadLog> deadLogs) {
    var request =
        heading(state, batch.getFirst().calls)
            .setTo(term.addressee(server))
            .setOpensSettledBelow(
                pending.firstEpochOpening(server).orElse(state.counters().epoch() + 1));
    var tables = new LinkedHashSet<TableId>();
    for (PendingCommand order : batch) {
      order.calls++;
      tables.add(state.shard(order.need.shard()).table());
    }
    tables.forEach(
        table -> request.addSchemas(StateWire.schemaToServe(state.table(table).schema())));
    deadServersOf(state, batch).forEach(dead -> request.addDeadLogs(deadLogs.apply(dead)));
    return request;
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
      slowOpens.heard(order, reply.getProgress());
      switch (results.get(i).getState()) {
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
        && Integer.bitCount(failed.getFirst().calls) == 1) {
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
