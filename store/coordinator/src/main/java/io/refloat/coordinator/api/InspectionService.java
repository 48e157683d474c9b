package io.refloat.coordinator.api;

import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.procedure.View;
import io.refloat.protocol.inspection.FindShardsReply;
import io.refloat.protocol.inspection.FindShardsRequest;
import io.refloat.protocol.inspection.Overview;
import java.util.concurrent.CompletableFuture;

/** What the web console shows, beyond what {@link AdminService} tells every operator. */
public final class InspectionService {
  private final Listings listings;
  private final AdminService admin;
  private final FailureDetector detector;
  private final CoordinatorRoster coordinators;
  private final ReportedLoads loads;
  private final OutageRecorder outages;

  public InspectionService(
      Term term,
      AdminService admin,
      FailureDetector detector,
      CoordinatorRoster coordinators,
      ReportedLoads loads,
      OutageRecorder outages) {
    this.admin = admin;
    listings = new Listings(term.engine());
    this.detector = detector;
    this.coordinators = coordinators;
    this.loads = loads;
    this.outages = outages;
  }

  public CompletableFuture<Overview> overview() {
    return listings.make(view -> overview(view).addAllCoordinators(coordinators.all(view)).build());
  }

  public CompletableFuture<FindShardsReply> findShards(FindShardsRequest request) {
    return listings.make(
        view -> new ShardSearch(Availability.of(view.state(), detector), loads, request).run());
  }

  /** It looks at each server, and at no shards but those of the recoveries that are running. */
  private Overview.Builder overview(View<ClusterState> view) {
    ClusterState state = view.state();
    var overview =
        Overview.newBuilder()
            .setWallMicros(view.wallMicros())
            .setStuckOperations(view.stuck())
            .setStatus(admin.status(view));
    for (ServerState server : state.servers().latest()) {
      if (server.stage() == ServerState.Stage.LIVE && detector.isSuspect(server.incarnation())) {
        overview.addSuspectServers(server.name());
      }
    }
    for (RecoveryState recovery : state.servers().recoveries()) {
      overview
          .addProgressBuilder()
          .setShardsMissing(RecoverServer.shardsMissing(state, recovery))
          .setDetectionMicros(recovery.times().symptomMicros())
          .setStartKnown(recovery.times().startKnown());
    }
    outages.addTo(overview, state);
    return overview;
  }
}
