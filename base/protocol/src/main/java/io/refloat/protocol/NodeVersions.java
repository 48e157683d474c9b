package io.refloat.protocol;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.version.GetVersionRequest;
import io.refloat.protocol.version.NodeVersion;
import io.refloat.protocol.version.VersionsGrpc;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Both ends of the call by which a node of any role tells its versions. */
public final class NodeVersions {
  /** The system property in which the launcher names the commit of this build. */
  public static final String COMMIT_PROPERTY = "refloat.commit";

  private NodeVersions() {}

  public static String commit() {
    return System.getProperty(COMMIT_PROPERTY, "unknown");
  }

  public static NodeVersion of(VersionGate gate) {
    return NodeVersion.newBuilder()
        .setOldest(gate.supported().oldest().number())
        .setNewest(gate.supported().newest().number())
        .setActive(gate.active().map(ClusterVersion::number).orElse(0))
        .setCommit(commit())
        .build();
  }

  public static VersionRange supportedBy(NodeVersion node) {
    return VersionRange.of(node.getOldest(), node.getNewest());
  }

  public static Routes addTo(Routes routes, VersionGate gate) {
    return routes.add(
        VersionsGrpc.getGetVersionMethod(), request -> CompletableFuture.completedFuture(of(gate)));
  }

  /** Never fails: the result is empty if the node does not answer. */
  public static CompletableFuture<Optional<NodeVersion>> ask(
      Network network, Address node, Duration timeout) {
    return network
        .call(
            node,
            VersionsGrpc.getGetVersionMethod(),
            GetVersionRequest.getDefaultInstance(),
            timeout)
        .handle((reply, failure) -> Optional.ofNullable(reply));
  }
}
