package io.refloat.server.tenants;

import io.refloat.environment.Environment;
import io.refloat.protocol.Routes;
import io.refloat.protocol.access.AccessChecksGrpc;
import io.refloat.protocol.access.ListDenialsReply;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Denials;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.security.Rights;
import java.util.Optional;
import java.util.function.Supplier;

/** Gives each call its caller's rights. Its methods are for the thread that was handed the call. */
public final class AccessChecks {
  private final Denials denials;
  private final Environment environment;
  private volatile Grants grants = Grants.NONE;
  private final Supplier<Grants> latestGrants = this::grants;

  public AccessChecks(KnownRules rules, Environment environment) {
    this.environment = environment;
    denials = new Denials(environment);
    rules.follow(
        changed -> {
          grants = new Grants(changed.getAccess());
          denials.forgetGranted(grants);
        });
  }

  public void addTo(Routes routes) {
    routes.addBlocking(
        AccessChecksGrpc.getListDenialsMethod(),
        environment,
        _ -> ListDenialsReply.newBuilder().addAllDenials(denials.list()).build());
  }

  /** For a call that nobody makes for another. */
  public Rights ofPeer() {
    return Rights.of(AccessControl.caller(), latestGrants, denials);
  }

  /**
   * A node of a build that cannot say for whom it calls may be a gateway, and would give everybody
   * a node's rights. So it needs grants of its own.
   */
  public Rights of(Origin origin) {
    Optional<CertificateHolder> caller = Proxies.caller(origin.getOnBehalfOf());
    if (!origin.hasOnBehalfOf() && isNode(caller)) {
      caller = caller.map(it -> new CertificateHolder(it.name(), AccessRole.READ_WRITE));
    }
    return Rights.of(caller, latestGrants, denials);
  }

  /** Whether a call that has no origin may have been made for a caller that grants bind. */
  public boolean needsOrigin() {
    return grants.areEnforced() && isNode(AccessControl.caller());
  }

  private Grants grants() {
    return grants;
  }

  private static boolean isNode(Optional<CertificateHolder> caller) {
    return caller.isPresent() && caller.get().role() == AccessRole.NODE;
  }
}
