package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.tenants.TenantRules;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** The edits of grants. */
final class GrantChanges {
  private static final Comparator<Grant> ORDER =
      Comparator.comparing(Grant::getCaller).thenComparing(Grant::getPattern);

  private GrantChanges() {}

  record Give(Grant grant) implements RuleChange {
    @Override
    public TenantRules appliedTo(TenantRules rules) {
      return with(rules, Stream.concat(allBut(grant, rules), Stream.of(grant)));
    }

    @Override
    public String description() {
      return "grant %s %s on %s%s"
          .formatted(
              grant.getCaller(),
              Grants.wordFor(grant.getLevel()),
              grant.getPattern(),
              grant.getBackupsIn().isEmpty() ? "" : ", with backups in " + grant.getBackupsIn());
    }
  }

  record Revoke(Grant grant) implements RuleChange {
    /** A slip in the pattern must not pass for a withdrawal. */
    @Override
    public Optional<Refusal> refusal(ClusterState state) {
      String why =
          "%s has no grant on %s: see 'refloat grant list'"
              .formatted(grant.getCaller(), grant.getPattern());
      return allBut(grant, state.rules()).count() < state.rules().getAccess().getGrantsCount()
          ? Optional.empty()
          : Optional.of(new Refusal(Refusal.Kind.NOT_FOUND, why));
    }

    @Override
    public TenantRules appliedTo(TenantRules rules) {
      return with(rules, allBut(grant, rules));
    }

    @Override
    public String description() {
      return "revoke the grant of %s on %s".formatted(grant.getCaller(), grant.getPattern());
    }
  }

  record Enforce(boolean isOn) implements RuleChange {
    @Override
    public TenantRules appliedTo(TenantRules rules) {
      return rules.toBuilder().setAccess(rules.getAccess().toBuilder().setEnforced(isOn)).build();
    }

    @Override
    public String description() {
      return isOn ? "enforce grants" : "stop enforcing grants";
    }
  }

  private static Stream<Grant> allBut(Grant grant, TenantRules rules) {
    return rules.getAccess().getGrantsList().stream().filter(it -> ORDER.compare(it, grant) != 0);
  }

  private static TenantRules with(TenantRules rules, Stream<Grant> grants) {
    var access = rules.getAccess().toBuilder().clearGrants();
    return rules.toBuilder().setAccess(access.addAllGrants(grants.sorted(ORDER).toList())).build();
  }
}
