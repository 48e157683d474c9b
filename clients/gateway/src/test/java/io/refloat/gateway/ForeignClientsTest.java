package io.refloat.gateway;

import static io.refloat.gateway.BigtableTestCase.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.knownbug.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks are in the programs, under src/test/node and src/test/hbase. */
class ForeignClientsTest {
  @Test
  void googlesNodeClientWorks() throws Exception {
    try (var client = ForeignClient.node(GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }

  @Test
  void reversedAndEmptyScansThroughTheHBaseApiAreRightOrRefused() throws Exception {
    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "odd-scans")) {
      client.awaitSuccess();
    }
  }

  @Test
  void theHBaseApiWorks() throws Exception {
    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }

  @Test
  void anOldLibraryGivesNoWrongAnswerToThoseScans() throws Exception {
    try (var client =
        ForeignClient.oldHBase("test", GatewayCluster.shared().address(), "odd-scans")) {
      client.awaitSuccess();
    }
  }

  @Test
  void anOldLibraryWorksForAProgramThatSaysItReversesNoScan() throws Exception {
    try (var client =
        ForeignClient.oldHBase(
            "forward-scans-only", GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }

  @Test
  void aPutAtTheMillisecondThatTheHBaseApiShowsReplacesWhatAClientStampedFiner() throws Exception {
    RefloatClient direct = GatewayCluster.shared().direct;
    direct
        .admin()
        .run(OperationRequest.createTable("micros", List.of(Family.named("f")), List.of()));
    direct.table("micros").write(RowChange.of("q").put("f", bytes("q"), 1_500, bytes("old")));

    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "overwrite")) {
      client.awaitSuccess();
    }

    assertThat(direct.table("micros").get("q").orElseThrow().text("f", "q")).contains("new");
  }

  @Test
  void columnPrefixesMayHoldAnyCharacter() throws Exception {
    request("prefixes");
  }

  @Test
  void keysOnlyKeepsAllVersions() throws Exception {
    request("keys-only");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected 2, but got 1")
  void oneFamilysRangeOfTimeLeavesTheOthersIn() throws Exception {
    request("family-range");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected 0, but got 2")
  void anEmptyListOfTimestampsPassesNothing() throws Exception {
    request("no-timestamps");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected true, but got false")
  void anEmptyValueEqualsAnEmptyOne() throws Exception {
    request("empty-value");
  }

  private static void request(String altered) throws Exception {
    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "altered", altered)) {
      client.awaitSuccess();
    }
  }
}
