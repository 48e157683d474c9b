package io.refloat.localcluster;

import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What the coordinators say at one moment. Unlike a client it asks once, and never retries.
 *
 * @param answers from those that answered
 * @param status from the active one, if there is one
 */
public record CoordinatorView(Map<Address, LocateReply> answers, Optional<ClusterStatus> status) {
  /** Asks all at once, so that silent ones cost one {@code timeout} between them. */
  public static CoordinatorView ask(Network network, List<Address> coordinators, Duration timeout) {
    var locating = new LinkedHashMap<Address, CompletableFuture<LocateReply>>();
    var reporting = new LinkedHashMap<Address, CompletableFuture<ClusterStatus>>();
    for (Address address : coordinators) {
      var locate = LocateRequest.getDefaultInstance();
      var report = GetStatusRequest.getDefaultInstance();
      locating.put(address, network.call(address, AdminGrpc.getLocateMethod(), locate, timeout));
      reporting.put(
          address, network.call(address, AdminGrpc.getGetStatusMethod(), report, timeout));
    }
    return new CoordinatorView(
        answered(locating),
        answered(reporting).values().stream()
            .max(Comparator.comparingLong(ClusterStatus::getGeneration)));
  }

  /** The active coordinator. Of two that claim to be, the later has deposed the earlier. */
  public Optional<Address> active() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().getActive())
        .max(Comparator.comparingLong(answer -> answer.getValue().getGeneration()))
        .map(Map.Entry::getKey);
  }

  /** The servers that the active coordinator knows of. */
  public List<ServerStatus> servers() {
    return status.map(ClusterStatus::getServersList).orElse(List.of());
  }

  private static <T> Map<Address, T> answered(Map<Address, CompletableFuture<T>> calls) {
    var answers = new LinkedHashMap<Address, T>();
    calls.forEach(
        (address, call) ->
            call.thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .join()
                .ifPresent(answer -> answers.put(address, answer)));
    return answers;
  }
}
