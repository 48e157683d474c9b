package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Usage;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Causes nothing. It prints READY when the rack should be taken away and RETURN when it should be
 * brought back, and watches for both.
 */
final class OutsideSite implements Site {
  private static final Duration AFTER_THE_RETURN = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(500);

  private final DrillRun run;
  private final Session session;
  private final Outside outside;
  private final Duration afterTheReturn;
  private final List<ServerStatus> doomed;

  OutsideSite(DrillRun run, Session session, Outside outside, RackLossPlan.Timing timing) {
    this.run = run;
    this.session = session;
    this.outside = outside;
    afterTheReturn =
        Stream.of(AFTER_THE_RETURN, timing.observe()).min(Comparator.naturalOrder()).orElseThrow();
    List<ServerStatus> live = session.liveServers();
    doomed = live.stream().filter(this::isDoomed).toList();
    if (doomed.isEmpty() || doomed.size() == live.size()) {
      List<String> racks = live.stream().map(ServerStatus::getRack).distinct().toList();
      throw new IllegalStateException(
          "the rack to lose must hold some servers but not all, and '%s' holds %d; they stand in %s"
              .formatted(outside.rack(), doomed.size(), racks));
    }
  }

  @Override
  public Session session() {
    return session;
  }

  @Override
  public boolean isDoomed(ServerStatus server) {
    return server.getRack().equals(outside.rack());
  }

  @Override
  public List<String> lostNodes() {
    return doomed.stream().map(ServerStatus::getName).toList();
  }

  @Override
  public List<Address> catalog() {
    return outside.catalog();
  }

  @Override
  public Optional<Usage> usage() {
    return Optional.empty();
  }

  @Override
  public Optional<Usage> spentSinceFault() {
    return Optional.empty();
  }

  @Override
  public List<CompletableFuture<Fall>> lose(List<Probe> probes) throws InterruptedException {
    List<CompletableFuture<Fall>> falls =
        probes.stream().map(probe -> keep(new Vigil(run, session, probe))).toList();
    session.team().meet("the wait for the fault");
    run.step(
        "READY to lose %s and its %d servers, within %d s"
            .formatted(outside.rack(), doomed.size(), outside.forFault().toSeconds()));
    return falls;
  }

  private CompletableFuture<Fall> keep(Vigil vigil) {
    var fall = new CompletableFuture<Fall>();
    Thread.ofPlatform()
        .name("vigil")
        .daemon()
        .start(
            () -> {
              try {
                fall.complete(vigil.keep(outside.forFault()));
              } catch (InterruptedException | RuntimeException e) {
                fall.completeExceptionally(e);
              }
            });
    return fall;
  }

  @Override
  public void bringBack() throws InterruptedException {
    if (outside.forReturn().isZero()) {
      return;
    }
    long patience = outside.forReturn().toSeconds();
    run.step("RETURN %s now, within %d s".formatted(outside.rack(), patience));
    long missing = session.team().fromFirst("the rack's return", Long.class, this::awaitReturn);
    if (missing > 0) {
      run.violations().add(missing + " lost servers had not joined again after " + patience + " s");
    } else {
      run.pass(afterTheReturn, "the lost servers are back");
    }
  }

  /** Gives how many did not return. */
  private long awaitReturn() throws InterruptedException {
    long deadline = session.load().now() + outside.forReturn().toNanos();
    while (true) {
      List<ServerStatus> live = session.liveServers();
      long missing =
          doomed.stream().filter(lost -> live.stream().noneMatch(it -> succeeds(it, lost))).count();
      if (missing == 0 || session.load().now() > deadline) {
        return missing;
      }
      Thread.sleep(POLL);
    }
  }

  private static boolean succeeds(ServerStatus server, ServerStatus lost) {
    return server.getName().equals(lost.getName())
        && server.getIncarnation() != lost.getIncarnation();
  }
}
