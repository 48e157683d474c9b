package io.refloat.server.rpc;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.WriteReply;
import io.refloat.server.lifecycle.ServerCounters;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what replies say, and now and then tells the operator why the server is refusing work. */
final class RequestMetrics {
  private static final Logger log = LoggerFactory.getLogger(RequestMetrics.class);

  private static final Duration WARN_EVERY = Duration.ofSeconds(5);

  private final ServerCounters counters;
  private final Environment environment;
  private final AtomicLong nextWarningNanos;
  private final Map<Refusal.Reason, Metrics.Counter> byReason = new EnumMap<>(Refusal.Reason.class);
  private final Map<Refusal.Limit, Metrics.Counter> byLimit = new EnumMap<>(Refusal.Limit.class);
  private final Metrics.Counter late;
  private final Metrics.Counter shed;

  RequestMetrics(ServerCounters counters, Environment environment) {
    this.counters = counters;
    this.environment = environment;
    this.nextWarningNanos = new AtomicLong(environment.nanos());
    for (Refusal.Reason reason : Refusal.Reason.values()) {
      if (reason != Refusal.Reason.REASON_UNSPECIFIED && reason != Refusal.Reason.UNRECOGNIZED) {
        byReason.put(reason, refusals(reason.name().toLowerCase(Locale.ROOT)));
      }
    }
    byLimit.put(Refusal.Limit.RATE, refusals("rate_limit"));
    byLimit.put(Refusal.Limit.PAUSE, refusals("paused"));
    byLimit.put(Refusal.Limit.SPACE, refusals("space_limit"));
    late = refusals("deadline");
    shed = refusals("shed");
  }

  private Metrics.Counter refusals(String reason) {
    String help = "Changes, gets and pages of scans that a server refused.";
    return environment.metrics().counter("refloat_requests_refused_total", help, "reason", reason);
  }

  void count(WriteReply reply) {
    int applied = 0;
    for (int i = 0; i < reply.getOutcomesCount(); i++) {
      Outcome outcome = reply.getOutcomes(i);
      if (outcome.hasRefusal()) {
        refused(outcome.getRefusal());
      } else if (!outcome.getConditionNotMet()) {
        applied++;
      }
    }
    counters.changesApplied().add(applied);
  }

  void count(ReadReply reply) {
    for (Got got : reply.getResultsList()) {
      if (got.hasRefusal()) {
        refused(got.getRefusal());
      }
    }
  }

  void count(ScanReply reply) {
    if (reply.hasRefusal()) {
      refused(reply.getRefusal());
    }
  }

  private void refused(Refusal refusal) {
    counters.requestsRefused().increment();
    Metrics.Counter ofLimit = byLimit.get(refusal.getLimit());
    if (ofLimit != null) {
      ofLimit.increment(); // an operator asked for it, so it is nothing to warn of
      return;
    }
    if (refusal.getShed()) {
      shed.increment(); // the log has the beginning and the end
      return;
    }
    boolean isLate = refusal.getMessage().equals(RequestRefusals.TOO_LATE.getMessage());
    (isLate ? late : requireNonNull(byReason.get(refusal.getReason()))).increment();
    boolean pushesBack =
        refusal.getReason() == Refusal.Reason.OVERLOADED && refusal.getRetryAfterMillis() > 0;
    if (pushesBack || refusal.getReason() == Refusal.Reason.FAILED) {
      long due = nextWarningNanos.get();
      long now = environment.nanos();
      if (now - due >= 0 && nextWarningNanos.compareAndSet(due, now + WARN_EVERY.toNanos())) {
        log.warn("Refusing requests: {}", refusal.getMessage());
      }
    }
  }
}
