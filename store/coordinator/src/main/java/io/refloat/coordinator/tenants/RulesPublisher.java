package io.refloat.coordinator.tenants;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.JoinReply;
import io.refloat.protocol.tenants.GetRulesReply;
import io.refloat.protocol.tenants.RulesNews;
import io.refloat.protocol.tenants.RulesStamp;
import io.refloat.protocol.tenants.TenantRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives servers the rules when they join, and with the answer to each heartbeat that shows other
 * ones. Those answers do not wait for the log, so a change is published only once it is durable.
 */
public final class RulesPublisher {
  private final Term term;
  private final Map<IncarnationId, RulesStamp> shown = new ConcurrentHashMap<>();
  private volatile TenantRules durable = TenantRules.getDefaultInstance();

  public RulesPublisher(Term term) {
    this.term = term;
  }

  /** Comes before any server is answered. */
  public void begin(ClusterState state) {
    durable = state.rules();
  }

  public void changed(
      Transaction<ClusterState, ClusterChange, Effect> transaction, ClusterChange change) {
    if (change instanceof ClusterChange.RulesRecorded(var rules)) {
      transaction.send(new Effect.Start(() -> durable = rules));
    } else if (change instanceof ClusterChange.RecoveryEnded(var server, _)) {
      shown.remove(server);
    }
  }

  /** For any thread. */
  public TenantRules durable() {
    return durable;
  }

  private RulesNews news() {
    return RulesNews.newBuilder()
        .setGeneration(term.engine().generation())
        .setRules(durable)
        .build();
  }

  /** For any thread, once the core has answered the call. */
  public JoinReply.Builder addNews(JoinReply.Builder reply) {
    return durable.hasStamp() ? reply.setRules(news()) : reply;
  }

  /** The same. */
  public HeartbeatReply.Builder addNews(HeartbeatRequest request, HeartbeatReply.Builder reply) {
    if (reply.getDismissed()) {
      return reply;
    }
    shown.put(new IncarnationId(request.getIncarnation()), request.getRules());
    return request.getRules().equals(durable.getStamp()) ? reply : reply.setRules(news());
  }

  GetRulesReply.Builder describe(ClusterState state) {
    var reply = GetRulesReply.newBuilder().setRules(state.rules());
    for (ServerState server : state.servers().latest()) {
      RulesStamp has = shown.getOrDefault(server.incarnation(), RulesStamp.getDefaultInstance());
      boolean mayServe =
          !server.isDead()
              || state
                  .servers()
                  .recoveryOf(server.incarnation())
                  .filter(RecoveryState::needsLog)
                  .isPresent();
      if (mayServe && !has.equals(state.rules().getStamp())) {
        reply.addServersBehind(server.name());
      }
    }
    return reply;
  }
}
