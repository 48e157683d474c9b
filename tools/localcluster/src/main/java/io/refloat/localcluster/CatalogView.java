package io.refloat.localcluster;

import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.CatalogStatusRequest;
import io.refloat.protocol.files.LocateRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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

  /** The same, for a list that may be partial or old: its members name the others. */
  public static Optional<CatalogView> find(Network network, List<Address> some, Duration timeout) {
    return ask(network, some, timeout)
        .or(() -> ask(network, othersKnownTo(network, some, timeout), timeout));
  }

  private static List<Address> othersKnownTo(
      Network network, List<Address> members, Duration timeout) {
    var request = LocateRequest.getDefaultInstance();
    return new RollCall<>(network, members, CatalogAdminGrpc.getLocateMethod(), request, timeout)
        .answers().values().stream()
            .flatMap(reply -> reply.getMembersList().stream())
            .distinct()
            .map(Address::parse)
            .filter(member -> !members.contains(member))
            .toList();
  }

  /** Why those of {@code members} that cannot join do not, in their own words. */
  public static List<String> obstacles(Network network, List<Address> members, Duration timeout) {
    var request = LocateRequest.getDefaultInstance();
    return members.stream()
        .map(
            member ->
                network
                    .call(member, CatalogAdminGrpc.getLocateMethod(), request, timeout)
                    .handle(
                        (_, failure) ->
                            failure == null ? Status.OK : Status.fromThrowable(failure)))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .filter(status -> status.getCode() == Status.Code.FAILED_PRECONDITION)
        .map(status -> "Catalog member " + status.getDescription())
        .toList();
  }

  public boolean isLedBy(Node node) {
    String address = node.address().toString();
    return status.getMembersList().stream()
        .anyMatch(member -> member.getLeader() && member.getAddress().equals(address));
  }

  /** False of a node that {@code catalog remove} or {@code catalog replace} has taken out. */
  boolean hasMember(Node node) {
    String address = node.address().toString();
    return status.getMembersList().stream().anyMatch(member -> member.getAddress().equals(address));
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
