package io.refloat.gateway;

import org.junit.jupiter.api.Test;

/** The checks are in the program, under src/test/node. */
class ForeignClientsTest {
  @Test
  void googlesNodeClientWorks() throws Exception {
    try (var client = ForeignClient.node(GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }
}
