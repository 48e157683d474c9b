package io.refloat.coordinator.tenants;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.protocol.tenants.GetRulesReply;
import io.refloat.protocol.usage.UsageReceipt;
import io.refloat.protocol.usage.UsageReport;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What one term does to keep tenants' limits. */
public final class Tenancy {
  private final Term term;
  private final RulesPublisher rules;
  private final RateLimits rates;
  private final SpaceLimits spaces;
  private volatile int liveServers;
  private long countedNanos;

  public Tenancy(
      Term term,
      RulesPublisher rules,
      ReportedLoads loads,
      Function<View<?>, Set<String>> ownersBackups) {
    this.term = term;
    this.rules = rules;
    rates = new RateLimits(rules::durable, () -> liveServers, term::nanos);
    spaces = new SpaceLimits(term, loads, ownersBackups);
  }

  public void changed(ClusterChange change) {
    spaces.changed(change);
  }

  public void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (liveServers == 0 || term.nanos() - countedNanos >= term.timeouts().late().toNanos()) {
      countedNanos = term.nanos();
      liveServers =
          (int)
              transaction.state().servers().latest().stream()
                  .filter(it -> it.stage() == ServerState.Stage.LIVE)
                  .count();
    }
    spaces.tick(transaction);
  }

  /** On the thread that takes servers' reports. */
  public UsageReceipt answer(UsageReport report) {
    return rates.answer(report);
  }

  public CompletableFuture<GetRulesReply> describe() {
    return term.engine()
        .transact(
            view ->
                rules
                    .describe(view.state())
                    .addAllRates(rates.levels())
                    .addAllSpaces(spaces.uses(view.state()))
                    .build());
  }
}
