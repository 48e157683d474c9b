package io.refloat.fileservice.lengths;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.KeepReply;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.LengthsGrpc;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * While the catalog is late to record the lengths of a file node's segments, has them saved on the
 * node's own disk and on those of a few other nodes, its <em>keepers</em>. No append waits for it.
 */
public final class LengthSpreader {
  /** Two of them may hold a segment's other copies, and a third be in the rack that stays down. */
  private static final int KEEPERS = 4;

  private final Environment environment;
  private final Timeouts timeouts;
  private final Network network;
  private final Keeper own;
  private volatile List<Keeper> others = List.of();

  /** One place that saves lengths. For the thread that runs the spreader. */
  private static final class Keeper {
    private final Function<LengthList, CompletableFuture<KeepReply>> call;
    private LengthList sent = LengthList.getDefaultInstance();
    private CompletableFuture<?> reply = CompletableFuture.completedFuture(null);

    Keeper(Function<LengthList, CompletableFuture<KeepReply>> call) {
      this.call = call;
    }

    /** Returns whether it has saved all that it was sent before. */
    boolean offer(LengthList lengths) {
      Future.State last = reply.state();
      boolean sound = last == Future.State.SUCCESS;
      if (last != Future.State.RUNNING && !(sound && isSame(lengths))) {
        sent = lengths;
        reply = call.apply(lengths);
      }
      return sound;
    }

    void forgetSent() {
      sent = LengthList.getDefaultInstance();
    }

    private boolean isSame(LengthList lengths) {
      return lengths.toByteString().equals(sent.toByteString());
    }
  }

  public LengthSpreader(
      Environment environment, Timeouts timeouts, Network network, LengthKeeper own) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.network = network;
    this.own = new Keeper(_ -> own.save());
  }

  /** The best come first. For any thread. */
  public void setKeepers(List<Address> addresses) {
    others =
        addresses.stream()
            .map(
                at ->
                    new Keeper(
                        list ->
                            network.call(at, LengthsGrpc.getKeepMethod(), list, timeouts.call())))
            .toList();
  }

  /** Runs until interrupted. {@code overdue} gives nothing while the catalog keeps up. */
  public void run(Supplier<LengthList> overdue, Supplier<Duration> betweenLooks) {
    try {
      while (true) {
        environment.sleep(betweenLooks.get());
        LengthList lengths = overdue.get();
        if (lengths.getSegmentsCount() > 0) {
          spread(lengths);
        } else {
          own.forgetSent();
          others.forEach(Keeper::forgetSent);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void spread(LengthList lengths) {
    var _ = own.offer(lengths);
    int sound = 0;
    for (Iterator<Keeper> next = others.iterator(); sound < KEEPERS && next.hasNext(); ) {
      sound += next.next().offer(lengths) ? 1 : 0;
    }
  }
}
