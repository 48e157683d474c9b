package io.refloat.coordinator.access;

import io.grpc.Status;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ServerState;
import io.refloat.protocol.Network;
import io.refloat.protocol.access.AccessChecksGrpc;
import io.refloat.protocol.access.AccessRules;
import io.refloat.protocol.access.AccessStatus;
import io.refloat.protocol.access.Denial;
import io.refloat.protocol.access.ListDenialsRequest;
import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.Denials;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.security.Rights;
import io.refloat.protocol.tenants.TenantRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Callers' rights by the durable grants, and what they have asked for beyond them. Thread-safe. */
public final class CallerRights {
  private static final Status CHANGED =
      Status.UNAVAILABLE.withDescription("grants have just changed");

  private final Term term;
  private final Supplier<TenantRules> rules;
  private final Denials denials;
  private volatile Grants compiled = Grants.NONE;

  public CallerRights(Term term, Supplier<TenantRules> rules) {
    this.term = term;
    this.rules = rules;
    denials = new Denials(term.environment());
  }

  /** For the call that this thread has just been handed. */
  public Rights of(OnBehalfOf claim) {
    return Rights.of(Proxies.caller(claim), this::grants, denials);
  }

  @SuppressWarnings("ReferenceEquality") // comparing the contents would cost more than the check
  private Grants grants() {
    AccessRules now = rules.get().getAccess();
    Grants known = compiled;
    if (known.rules() != now) {
      known = new Grants(now);
      compiled = known;
      denials.forgetGranted(known);
    }
    return known;
  }

  /**
   * A coordinator that is beginning its term has yet to read the grants, and a deposed one may have
   * missed some. So a denial stands only if the log vouches for the grants by which it was made.
   * Otherwise the caller asks again.
   */
  <R> CompletableFuture<R> confirmingDenial(Supplier<CompletableFuture<R>> call) {
    AccessRules used = rules.get().getAccess();
    return CompletableFuture.completedFuture(call)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(
            failure ->
                Status.fromThrowable(failure).getCode() == Status.Code.PERMISSION_DENIED
                    ? term.engine()
                        .transact(view -> view.state().rules().getAccess())
                        .thenCompose(
                            now ->
                                CompletableFuture.failedFuture(
                                    now.equals(used) ? failure : CHANGED.asRuntimeException()))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Adds up what this process and the living servers have counted. */
  public CompletableFuture<AccessStatus> status() {
    boolean hasTls = AccessControl.caller().isPresent();
    return term.engine()
        .transact(
            view ->
                view.state().servers().latest().stream()
                    .filter(it -> it.stage() == ServerState.Stage.LIVE)
                    .toList())
        .thenComposeAsync(
            servers -> survey(servers, hasTls),
            work -> term.environment().start("access-status", work));
  }

  private CompletableFuture<AccessStatus> survey(List<ServerState> servers, boolean hasTls) {
    var survey = new Survey(grants(), hasTls);
    survey.add(denials.list());
    var request = ListDenialsRequest.getDefaultInstance();
    var answers = new CompletableFuture<?>[servers.size()];
    for (int i = 0; i < answers.length; i++) {
      ServerState server = servers.get(i);
      answers[i] =
          Network.withoutThrowing(
                  () ->
                      term.network()
                          .call(
                              server.address(),
                              AccessChecksGrpc.getListDenialsMethod(),
                              request,
                              term.timeouts().silence()))
              .handle(
                  (reply, _) ->
                      reply == null
                          ? survey.miss(server.name())
                          : survey.add(reply.getDenialsList()));
    }
    return CompletableFuture.allOf(answers).thenApply(_ -> survey.result());
  }

  private static final class Survey {
    private final Grants grants;
    private final AccessStatus.Builder status = AccessStatus.newBuilder();
    private final Map<Denial, Denial> sums = new HashMap<>();

    Survey(Grants grants, boolean hasTls) {
      this.grants = grants;
      status
          .setHasTls(hasTls)
          .setEnforced(grants.areEnforced())
          .setGrants(grants.rules().getGrantsCount());
    }

    /** A server may not have the newest grants yet. */
    synchronized Survey add(List<Denial> counted) {
      for (Denial one : counted) {
        if (!grants.give(one.getCaller(), one.getNeeds(), one.getTable())) {
          sums.merge(one.toBuilder().clearRequests().clearLastMicros().build(), one, Survey::sum);
        }
      }
      return this;
    }

    synchronized Survey miss(String server) {
      status.addSilentServers(server);
      return this;
    }

    synchronized AccessStatus result() {
      return status.addAllDenials(Denials.mostFrequent(sums.values())).build();
    }

    private static Denial sum(Denial one, Denial other) {
      return one.toBuilder()
          .setRequests(one.getRequests() + other.getRequests())
          .setLastMicros(Math.max(one.getLastMicros(), other.getLastMicros()))
          .build();
    }
  }
}
