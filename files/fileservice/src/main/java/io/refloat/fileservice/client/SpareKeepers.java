package io.refloat.fileservice.client;

import io.refloat.fileservice.client.SealChoice.Testimony;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.EnteredReply;
import io.refloat.protocol.files.EnteredRequest;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.RevokeReply.Standing;
import io.refloat.protocol.files.Segment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Lets a spare be sealed when only one of its copies answers, and that may be old. Each spare names
 * a few other file nodes as its <em>keepers</em>. Before the writer sends anything there, the
 * catalog or all keepers but one note that. So the catalog and all keepers together can show that
 * it is empty, even if some of them have lost their notes, as {@code spare.pml} checks.
 */
record SpareKeepers(NodeDirectory nodes) {
  /** So that a writer can do without one rack, and its note outlives the disks of two more. */
  private static final int MOST = 4;

  private static final int FEWEST = 2;

  /**
   * If it can be helped, no two are in a rack whose loss would send the writer to this spare. A
   * single one is of no use, since it would be the node that the writer is leaving.
   */
  List<String> chooseFor(OpenSegment spare) {
    var placement = new CopyPlacement(nodes);
    var keepers = new ArrayList<String>();
    var chosen = new ArrayList<>(spare.nodes());
    var barredRacks = new HashSet<String>();
    while (keepers.size() < MOST) {
      Optional<FileNodeInfo> next =
          placement
              .bestOf(working().filter(it -> !barredRacks.contains(it.rack())), chosen)
              .or(() -> placement.bestOf(working(), chosen).filter(_ -> keepers.size() < FEWEST));
      if (next.isEmpty()) {
        break;
      }
      FileNodeInfo keeper = next.get();
      if (chosen.stream().noneMatch(it -> it.rack().equals(keeper.rack()))) {
        barredRacks.add(keeper.rack());
      } else if (barredRacks.size() > FEWEST && nodes.topology().zones() < CopyPlacement.COPIES) {
        break; // it would be down with the copies, and the others can do without one rack
      }
      chosen.add(keeper);
      keepers.add(keeper.name());
    }
    return keepers.size() < FEWEST ? List.of() : List.copyOf(keepers);
  }

  private Stream<FileNodeInfo> working() {
    return nodes.all().stream().filter(FileNodeInfo::isWorking);
  }

  /**
   * Whether it would have more keepers that work if it were made now, or be rid of one that does
   * not. A fence needs them all.
   */
  boolean couldBeBetter(OpenSegment spare) {
    long working = nodes.named(spare.keepers()).stream().filter(FileNodeInfo::isWorking).count();
    long worth = working < spare.keepers().size() ? 0 : working;
    return !spare.unused() && worth < MOST && worth < chooseFor(spare).size();
  }

  /**
   * Runs {@code whenNoted} once enough keepers have the note, which may be never. Entries will rest
   * on it, so it must be as durable as they are.
   */
  void noteEntered(OpenSegment spare, Runnable whenNoted) {
    var placement = new CopyPlacement(nodes);
    var noted = new CopyOnWriteArrayList<FileNodeInfo>();
    for (FileNodeInfo keeper : nodes.named(spare.keepers())) {
      ask(keeper, spare.id().toProto(), true)
          .thenRun(
              () -> {
                noted.add(keeper);
                if (noted.size() >= spare.keepers().size() - 1 && placement.isDurable(noted)) {
                  whenNoted.run();
                }
              });
    }
  }

  /**
   * Whether nothing can ever be acknowledged in it, unless the catalog knows that it was entered.
   * Its copies must have been {@code heard} first, which ends their tokens.
   */
  boolean proveEmpty(Segment spare, List<Testimony> heard) {
    // Destroyed disks take no appends either, and the keepers' notes lie on others.
    boolean hasStoppedWriter =
        heard.size() == spare.getCopiesCount()
            || heard.stream().anyMatch(it -> it.standing() == Standing.FOUND);
    if (spare.getKeepersCount() == 0
        || spare.getAcknowledged() > 0
        || !hasStoppedWriter
        || !heard.stream().allMatch(it -> it.frames().isEmpty())) {
      return false;
    }
    var answers = new CompletionQueue<FileNodeInfo, EnteredReply>(nodes.environment());
    nodes
        .named(spare.getKeepersList())
        .forEach(it -> answers.expect(it, ask(it, spare.getId(), false)));
    int awaited = spare.getKeepersCount();
    while (awaited > 0 && !answers.isExhausted()) {
      EnteredReply reply = answers.next().reply();
      if (reply != null && reply.getEntered()) {
        return false;
      }
      awaited -= reply == null ? 0 : 1;
    }
    return awaited == 0;
  }

  private CompletableFuture<EnteredReply> ask(FileNodeInfo keeper, Id spare, boolean toNote) {
    var request =
        EnteredRequest.newBuilder().setNode(keeper.name()).setSegment(spare).setNote(toNote);
    return nodes.call(
        keeper, CopiesGrpc.getEnteredMethod(), request.build(), nodes.timeouts().call());
  }
}
