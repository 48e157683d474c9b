package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.CallerLimitEdit;
import io.refloat.protocol.tenants.GetRulesRequest;
import io.refloat.protocol.tenants.RulesEdit;
import io.refloat.protocol.tenants.TenantRules;
import io.refloat.protocol.tenants.TenantsGrpc;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantRulesTest {
  @Test
  void anEditKeepsWhatItDoesNotNameAndOutlivesItsCoordinator() {
    SimulatedCluster.run(
        1,
        2,
        2,
        cluster -> {
          cluster.complete(set(edit("b").setWriteBytesPerSecond(5_000)));
          cluster.complete(set(edit("a").setReadsPaused(true)));
          cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
          cluster.complete(set(edit("b").setLowPriority(true)));

          assertThat(rulesOf(cluster).getCallersList())
              .containsExactly(
                  CallerLimit.newBuilder().setCaller("a").setReadsPaused(true).build(),
                  CallerLimit.newBuilder()
                      .setCaller("b")
                      .setWriteBytesPerSecond(5_000)
                      .setLowPriority(true)
                      .build());

          cluster.complete(set(edit("a").setReadsPaused(false)));
          cluster.complete(change(RulesEdit.newBuilder().setRemoveLimit("b")));
          assertThat(rulesOf(cluster).getCallersList()).isEmpty();
          assertThat(rulesOf(cluster).getStamp().getVersion()).isEqualTo(5);
        });
  }

  @Test
  void aWrongEditIsRefusedAndChangesNothing() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          assertThatThrownBy(() -> cluster.submit(set(edit("a"))))
              .hasMessageContaining("changes no limit");
          assertThatThrownBy(() -> cluster.submit(set(edit("a").setWriteBytesPerSecond(-1))))
              .hasMessageContaining("a limit is from 1,000");
          assertThatThrownBy(() -> cluster.submit(set(edit("a\n").setLowPriority(true))))
              .hasMessageContaining("printable");
          assertThatThrownBy(
                  () -> cluster.submit(change(RulesEdit.newBuilder().setRemoveLimit("a"))))
              .hasMessageContaining("caller 'a' has no limit");
          assertThat(rulesOf(cluster)).isEqualTo(TenantRules.getDefaultInstance());
        });
  }

  @Test
  void grantsAreRefusedWithoutTls() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          var grant = Grant.newBuilder().setCaller("a").setLevel(Level.READ).setPattern("t");
          for (RulesEdit.Builder edit :
              List.of(
                  RulesEdit.newBuilder().setGrant(grant),
                  RulesEdit.newBuilder().setEnforceGrants(true))) {
            assertThatThrownBy(() -> cluster.submit(change(edit)))
                .hasMessageContaining("grants need TLS");
          }
        });
  }

  private static TenantRules rulesOf(SimulatedCluster cluster) {
    return cluster
        .call(TenantsGrpc.getGetRulesMethod(), GetRulesRequest.getDefaultInstance())
        .getRules();
  }

  private static CallerLimitEdit.Builder edit(String caller) {
    return CallerLimitEdit.newBuilder().setCaller(caller);
  }

  private static SubmitRequest.Builder set(CallerLimitEdit.Builder edit) {
    return change(RulesEdit.newBuilder().setSetLimit(edit));
  }

  private static SubmitRequest.Builder change(RulesEdit.Builder edit) {
    return SubmitRequest.newBuilder().setChangeRules(edit);
  }
}
