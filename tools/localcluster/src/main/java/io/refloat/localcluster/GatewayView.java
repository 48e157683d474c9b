package io.refloat.localcluster;

import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.gateway.DescribeReply;
import io.refloat.protocol.gateway.DescribeRequest;
import io.refloat.protocol.gateway.GatewayGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What the gateways say at one moment. They are the cluster's clients, so no other node knows them.
 *
 * @param answers from those that answered
 */
public record GatewayView(Map<Address, DescribeReply> answers) {
  public static GatewayView ask(Network network, List<Address> gateways, Duration timeout) {
    if (gateways.isEmpty()) {
      return new GatewayView(Map.of());
    }
    var question = DescribeRequest.getDefaultInstance();
    return new GatewayView(
        new RollCall<>(network, gateways, GatewayGrpc.getDescribeMethod(), question, timeout)
            .answers());
  }

  public boolean isReady(Address gateway) {
    DescribeReply answer = answers.get(gateway);
    return answer != null && answer.getReady();
  }
}
