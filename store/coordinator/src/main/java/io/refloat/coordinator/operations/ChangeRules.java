package io.refloat.coordinator.operations;

import com.google.common.hash.Hashing;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Step;
import io.refloat.protocol.Limits;
import io.refloat.protocol.tenants.RulesEdit;
import io.refloat.protocol.tenants.RulesStamp;
import io.refloat.protocol.tenants.TenantRules;
import java.util.List;
import java.util.Optional;

/** Makes one edit of tenants' rules. Servers get the result with their next heartbeats. */
public record ChangeRules(RulesEdit edit) implements Refusable {
  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Resource.named("tenants' rules").exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin().commit("change them", this::change);
  }

  private Next change(Step<ClusterState, ClusterChange, Effect> step) {
    Optional<Refusal> refusal = refusal(step.state());
    if (refusal.isPresent()) {
      return step.fail(refusal.get().message());
    }
    return step.change(recordOf(effect().appliedTo(step.state().rules()))).done();
  }

  /** Gives rules that still have their predecessors' stamp one of their own. */
  public static ClusterChange recordOf(TenantRules changed) {
    var stamp =
        RulesStamp.newBuilder()
            .setVersion(changed.getStamp().getVersion() + 1)
            .setChecksum(Hashing.crc32c().hashBytes(changed.toByteArray()).asInt());
    return new ClusterChange.RulesRecorded(changed.toBuilder().setStamp(stamp).build());
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return effect().refusal(state).or(() -> refusalForSize(state.rules()));
  }

  private Optional<Refusal> refusalForSize(TenantRules before) {
    int bytes = effect().appliedTo(before).getSerializedSize();
    String why =
        "all limits and grants together may take "
            + (Limits.MAX_RULES_BYTES >> 10)
            + " KiB: remove some first";
    return bytes > Limits.MAX_RULES_BYTES && bytes > before.getSerializedSize()
        ? Optional.of(new Refusal(Refusal.Kind.INVALID, why))
        : Optional.empty();
  }

  @Override
  public Refusable storableAt(ClusterVersion version) {
    return needing(Feature.TENANT_RULES.since(), version);
  }

  @Override
  public String kind() {
    return "change_rules";
  }

  @Override
  public String description() {
    return effect().description();
  }

  private RuleChange effect() {
    return switch (edit.getKindCase()) {
      case SET_LIMIT -> new LimitChanges.SetLimit(edit.getSetLimit());
      case REMOVE_LIMIT -> new LimitChanges.RemoveLimit(edit.getRemoveLimit());
      case SET_SPACE -> new LimitChanges.SetSpace(edit.getSetSpace());
      case GRANT -> new GrantChanges.Give(edit.getGrant());
      case REVOKE -> new GrantChanges.Revoke(edit.getRevoke());
      case ENFORCE_GRANTS -> new GrantChanges.Enforce(edit.getEnforceGrants());
      case KIND_NOT_SET -> throw new IllegalStateException("an edit of no kind");
    };
  }
}
