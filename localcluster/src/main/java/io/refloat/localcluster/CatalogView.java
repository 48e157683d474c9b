package io.refloat.localcluster;

import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.CatalogStatusRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What the catalog's leader says of the file service at one moment. */
public record CatalogView(CatalogStatus status) {
  /** Asks once, and gives nothing if no member leads. */
  public static Optional<CatalogView> ask(
      Network network, List<Address> members, Duration timeout) {
    var request = CatalogStatusRequest.getDefaultInstance();
    var call =
        new RollCall<>(network, members, CatalogAdminGrpc.getStatusMethod(), request, timeout);
    return call.answers().values().stream().findAny().map(CatalogView::new);
  }

  public boolean isLedBy(Node node) {
    String address = node.address().toString();
    return status.getMembersList().stream()
        .anyMatch(member -> member.getLeader() && member.getAddress().equals(address));
  }

  /** Whether the leader hears from {@code node}, which is a member or a file node. */
  public boolean hears(Node node) {
    String address = node.address().toString();
    return status.getMembersList().stream()
            .anyMatch(member -> member.getAlive() && member.getAddress().equals(address))
        || status.getFileNodesList().stream()
            .anyMatch(info -> info.getAlive() && info.getName().equals(node.name()));
  }
}
