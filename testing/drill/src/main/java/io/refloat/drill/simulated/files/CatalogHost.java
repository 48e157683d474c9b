package io.refloat.drill.simulated.files;

import io.refloat.fileservice.catalog.CatalogService;
import io.refloat.fileservice.catalog.CatalogSettings;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.fileservice.catalog.raft.GroupView;
import io.refloat.fileservice.catalog.raft.RaftMember;
import io.refloat.fileservice.lengths.LengthKeeper;
import io.refloat.fileservice.lengths.UnrecordedLengths;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.Optional;

/**
 * A member of the catalog, with its real service, state and repair, on the {@link ConsensusModel}.
 */
final class CatalogHost extends StorageHost implements GroupView {
  private static final Duration LOOK_EVERY = Duration.ofMillis(25);

  private final CatalogSettings settings;
  private final ConsensusModel consensus;
  private long knownTerm;

  CatalogHost(
      Simulation simulation, String rack, CatalogSettings settings, ConsensusModel consensus) {
    super(simulation, settings.address().host(), rack);
    this.settings = settings;
    this.consensus = consensus;
  }

  @Override
  public long term() {
    return knownTerm;
  }

  @Override
  public Optional<Address> leader() {
    return consensus
        .leader()
        .filter(leader -> consensus.areInTouch(this, leader))
        .map(leader -> leader.settings.address());
  }

  @Override
  public void suspect(Address leader) {
    consensus.hurry();
  }

  @Override
  public int catalogId() {
    return consensus.log().findFirst().map(first -> first.getBeginEra().getEra()).orElse(0);
  }

  @Override
  public Optional<String> obstacle() {
    return Optional.empty();
  }

  @Override
  public VoterSet roster() {
    return VoterSet.of(settings.members());
  }

  @Override
  Runnable programOf(SimulatedNode fresh) {
    consensus.resign(this);
    return () -> {
      try {
        serve(fresh);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    };
  }

  private void serve(SimulatedNode process) throws InterruptedException {
    var service = new CatalogService(this, settings, process.network(), process);
    var routes = new Routes();
    service.addTo(routes);
    var _ = settings.directory().toFile().mkdirs();
    new LengthKeeper(process, new UnrecordedLengths(), disk(), settings.directory()).addTo(routes);
    process.network().listen(settings.listen(), routes);
    while (true) {
      process.sleep(LOOK_EVERY);
      if (leader().isPresent()) {
        knownTerm = consensus.term();
      }
      if (consensus.leader().equals(Optional.of(this))) {
        var leadership = new ModelLeadership(this, consensus);
        try (RaftMember.Duties _ = service.lead(leadership)) {
          leadership.commitUntilDeposed();
        }
      }
    }
  }
}
