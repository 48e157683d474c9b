package io.refloat.coordinator.assignment;

import io.refloat.coordinator.assignment.Order.Kind;
import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.core.Wire;
import io.refloat.coordinator.state.Bequest;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.Change.Advance;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Server;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.TableId;
import io.refloat.environment.Backoff;
import io.refloat.procedure.Transaction;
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
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries orders to servers, again and again until they are done, and records what was done. Only
 * {@code DONE} proves anything: a refusal, an error or silence never counts as a close.
 */
final class Commands {
  private static final Logger log = LoggerFactory.getLogger(Commands.class);

  /** Short, so that one slow command does not keep back the news of the others. */
  private static final Backoff HOLD = new Backoff(Duration.ofMillis(50), Duration.ofMillis(100));

  /** Longer, while there is no news at all. */
  private static final Duration IDLE_HOLD = Duration.ofSeconds(1);

  private static final Backoff RETRY = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private static final Duration BREATH = Duration.ofMillis(1);

  private final Term term;
  private final OrderBook book;
  private final Leases leases;
  private final Patience patience;
  private final TailPlans tails;
  private final LongSupplier clusterMicros;

  Commands(
      Term term,
      OrderBook book,
      Leases leases,
      Patience patience,
      TailPlans tails,
      LongSupplier clusterMicros) {
    this.term = term;
    this.book = book;
    this.leases = leases;
    this.patience = patience;
    this.tails = tails;
    this.clusterMicros = clusterMicros;
  }

  /** Sends what is due, once the records that call for it are durable. */
  void sendDue(Transaction<ClusterState, Change, Effect> transaction) {
    ClusterState state = transaction.state();
    var described = new HashMap<Incarnation, DeadLog>();
    Function<Incarnation, DeadLog> deadLogs =
        dead -> described.computeIfAbsent(dead, _ -> tails.describe(state, dead));
    for (List<Order> batch : book.takeDue()) {
      Server server = state.servers().get(batch.getFirst().need.server());
      CommandRequest request = requestFor(state, server.incarnation(), batch, deadLogs);
      Answer.Handler<CommandReply> handler = (next, answer) -> answered(next, batch, answer);
      Runnable call =
          () ->
              term.call(
                  server, HostingGrpc.getCommandMethod(), request, term.timeouts().call(), handler);
      // Encoding and sending were a fifth of the core's work. Commands may arrive in any order.
      transaction.send(new Effect.Start(() -> term.environment().start("command", call)));
    }
  }

  private CommandRequest requestFor(
      ClusterState state,
      Incarnation server,
      List<Order> batch,
      Function<Incarnation, DeadLog> deadLogs) {
    var request =
        CommandRequest.newBuilder()
            .setTo(term.addressee(server))
            .setSteps(state.time().steps().count())
            .setNowMicros(clusterMicros.getAsLong())
            .setOpensSettledBelow(
                book.firstEpochOpening(server).orElse(state.counters().epoch() + 1))
            .setWaitMillis((int) HOLD.after(batch.getFirst().calls + 1).toMillis())
            .setIdleWaitMillis((int) IDLE_HOLD.toMillis());
    var tables = new LinkedHashSet<TableId>();
    for (Order order : batch) {
      order.calls++;
      Shard shard = state.shard(order.need.shard());
      tables.add(shard.table());
      var command =
          ShardCommand.newBuilder().setShardId(shard.id().value()).setEpoch(shard.epoch().value());
      request.addCommands(
          switch (order.need.kind()) {
            case OPEN ->
                order.isNewOpen()
                    ? command.setOpen(Wire.open(shard, leases.remaining(shard)))
                    : command.setInquiry(Inquiry.getDefaultInstance());
            case FLUSH ->
                command.setFlush(Flush.newBuilder().setRequest(order.need.flushRequest()));
            case COMPACT ->
                command.setCompact(Compact.newBuilder().setRequest(order.need.flushRequest()));
            case CLOSE -> command.setClose(Close.getDefaultInstance());
            case DISCARD -> command.setClose(Close.newBuilder().setDiscard(true));
          });
    }
    tables.forEach(table -> request.addSchemas(Wire.schema(state.table(table).schema())));
    deadServersOf(state, batch).forEach(dead -> request.addDeadLogs(deadLogs.apply(dead)));
    return request.build();
  }

  /** Those in whose logs the shards that are to be opened have bequests. */
  private static List<Incarnation> deadServersOf(ClusterState state, List<Order> batch) {
    return batch.stream()
        .filter(Order::isNewOpen)
        .flatMap(order -> state.shard(order.need.shard()).contents().bequests().stream())
        .map(Bequest::server)
        .distinct()
        .toList();
  }

  private void answered(
      Transaction<ClusterState, Change, Effect> transaction,
      List<Order> batch,
      Answer<CommandReply> answer) {
    CommandReply reply =
        answer instanceof Answer.Replied(CommandReply it) ? it : CommandReply.getDefaultInstance();
    List<CommandResult> results = reply.getResultsList();
    var done = new ArrayList<ShardId>();
    var working = new ArrayList<Order>();
    var failed = new ArrayList<Order>();
    var reasons = new LinkedHashMap<String, List<Order>>();
    for (int i = 0; i < batch.size(); i++) {
      Order order = batch.get(i);
      if (!book.isCurrent(order)) {
        continue;
      }
      if (results.size() != batch.size()) {
        failed.add(order);
        continue;
      }
      patience.heard(order, reply.getProgress());
      switch (results.get(i).getState()) {
        case DONE -> done.add(order.need.shard());
        case WORKING -> {
          order.begun = true;
          working.add(order);
        }
        case FAILED, UNRECOGNIZED -> {
          order.begun = false;
          order.failures++;
          failed.add(order);
          reasons.computeIfAbsent(results.get(i).getMessage(), _ -> new ArrayList<>()).add(order);
        }
      }
    }
    reasons.forEach(Commands::logFailure);
    if (!done.isEmpty()) {
      transaction.change(new Change.ShardsAdvanced(resultOf(batch.getFirst().need.kind()), done));
    }
    followUp(transaction, working, BREATH);
    followUp(transaction, failed, RETRY.after(batch.getFirst().calls));
  }

  /** One line for each reason, since a full server refuses thousands of opens. */
  private static void logFailure(String why, List<Order> orders) {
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
      Transaction<ClusterState, Change, Effect> transaction, List<Order> orders, Duration delay) {
    if (!orders.isEmpty()) {
      transaction.after(delay, later -> askAgainOrGiveUp(later, orders));
    }
  }

  private void askAgainOrGiveUp(
      Transaction<ClusterState, Change, Effect> transaction, List<Order> orders) {
    var again = new ArrayList<Order>();
    var abandoned = new ArrayList<ShardId>();
    for (Order order : orders.stream().filter(book::isCurrent).toList()) {
      if (!patience.isHopeless(order)) {
        again.add(order);
      } else {
        abandoned.add(order.need.shard());
        patience.abandon(order);
      }
    }
    book.sendAgain(again);
    sendDue(transaction);
    if (!abandoned.isEmpty()) {
      log.warn(
          "Taking {} shards from {}, which fails or is far slower than its peers to open them",
          abandoned.size(),
          transaction.state().servers().get(orders.getFirst().need.server()));
      transaction.change(new Change.ShardsAdvanced(Advance.CLOSING, abandoned));
    }
  }
}
