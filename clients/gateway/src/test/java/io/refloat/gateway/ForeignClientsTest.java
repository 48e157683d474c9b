package io.refloat.gateway;

import io.refloat.knownbug.KnownBug;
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
  @KnownBug(id = "G10", failsWith = "reversed")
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
}
