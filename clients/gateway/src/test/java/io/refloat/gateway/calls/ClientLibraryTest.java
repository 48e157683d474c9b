package io.refloat.gateway.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.internal.GrpcUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** gRPC adds its own name to any user agent, so no call of a test can pass for a proxy's. */
class ClientLibraryTest {
  @ParameterizedTest
  @ValueSource(strings = {"envoy", "nginx/1.27.0", "Go-http-client/2.0"})
  void aProxysUserAgentIsRefusedSinceItMayHideTheAdapterForHBase(String agent) {
    assertThatThrownBy(libraryOf(agent)::checkServed)
        .hasMessageContaining("pass the caller's user agent on");
  }

  @ParameterizedTest
  @ValueSource(strings = {"grpc-node-js/1.12.0", "cbt-go/v1 grpc-go/1.67.1", "tonic/0.12.3"})
  void aPlainLibrarysIsServed(String agent) {
    assertThat(libraryOf(agent)).isEqualTo(ClientLibrary.PLAIN);
  }

  private static ClientLibrary libraryOf(String agent) {
    var headers = new Metadata();
    headers.put(GrpcUtil.USER_AGENT_KEY, agent);
    return ClientLibrary.of(headers);
  }
}
