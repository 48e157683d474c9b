package io.refloat.gateway.data;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.ReadModifyWriteRule;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bigtable allows 100,000 rules in one ReadModifyWriteRow. */
class ManyRulesTest {
  @Test
  void aThirdOfThatIsPassedOnToTheCluster() {
    assertIsPassedOn(33_000);
  }

  @Test
  @KnownBug(id = "GT6", failsWith = "a change has at most 100000 mutations")
  void soAreMore() {
    assertIsPassedOn(34_000);
  }

  @Test
  @KnownBug(id = "GT7", failsWith = "whole families that the appends depend on")
  void appendsDependOnlyOnTheColumnsThatTheyName() {
    assertThat(appendsTo(2_001).cellsRead().columns())
        .filteredOn(it -> it.qualifier() == null)
        .as("whole families that the appends depend on")
        .isEmpty();
  }

  /** No cluster is there, so a change that the client takes times out. */
  private static void assertIsPassedOn(int columns) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.node("gateway");
          Table table =
              RefloatClient.connect(
                      List.of(new Address("away", 1)), ClientOptions.DEFAULT, node.network(), node)
                  .table("t");

          assertThatThrownBy(() -> appendsTo(columns).applyOnServer(table))
              .isInstanceOfSatisfying(
                  RefloatException.class,
                  it ->
                      assertThat(it.code())
                          .as(it.getMessage())
                          .isEqualTo(RefloatException.Code.TIMED_OUT));
        });
  }

  private static ReadModifyWrite appendsTo(int columns) {
    var rule =
        ReadModifyWriteRule.newBuilder().setFamilyName("f").setAppendValue(copyFromUtf8("v"));
    return new ReadModifyWrite(
        copyFromUtf8("row"),
        IntStream.range(0, columns)
            .mapToObj(i -> rule.setColumnQualifier(copyFromUtf8("q" + i)).build())
            .toList());
  }
}
