package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.FamilyChange;
import io.refloat.protocol.admin.FamilyChange.Expectation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.table.FamilySchema;
import org.junit.jupiter.api.Test;

/** An alteration works on the schema that it finds when it has the table's lock. */
class AlterationsTest {
  @Test
  void aQueuedAlterationKeepsTheLimitThatTheOneBeforeItSet() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          cluster.complete(alter(family("f").setMaxAgeMicros(30_000_000)));
          long hold = cluster.submit(Ask.hold("t"));
          cluster.submit(alter(family("f").setMaxAgeMicros(0)));
          long last = cluster.submit(alter(family("f").setMaxVersions(5)));
          cluster.restartCoordinator(0);
          cluster.call(AdminGrpc.getCancelMethod(), CancelRequest.newBuilder().setId(hold).build());
          cluster.awaitEnd(last);

          FamilySchema family = cluster.map("t").schema().getFamilies(0);
          assertThat(family.getMaxAgeMicros()).isZero();
          assertThat(family.getMaxVersions()).isEqualTo(5);
        });
  }

  @Test
  void aChangeThatCannotApplyIsRefused() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          assertThatThrownBy(
                  () -> cluster.submit(alter(family("f").setExpectation(Expectation.ABSENT))))
              .hasMessage("ALREADY_EXISTS: table 't' has a family 'f' already");
          assertThatThrownBy(
                  () -> cluster.submit(alter(family("g").setExpectation(Expectation.PRESENT))))
              .hasMessage("NOT_FOUND: table 't' has no family 'g'");
          assertThatThrownBy(() -> cluster.submit(alter(family("f").setMaxVersions(0))))
              .hasMessageContaining("at least 1 version");
          assertThatThrownBy(() -> cluster.submit(alter(family("f").setMaxAgeMicros(-1))))
              .hasMessageContaining("too long");
        });
  }

  private static FamilyChange.Builder family(String name) {
    return FamilyChange.newBuilder().setName(name);
  }

  private static SubmitRequest.Builder alter(FamilyChange.Builder change) {
    var request = SubmitRequest.newBuilder().setTable("t");
    request.getAlterTableBuilder().addChangeFamilies(change);
    return request;
  }
}
