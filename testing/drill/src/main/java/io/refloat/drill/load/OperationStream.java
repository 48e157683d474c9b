package io.refloat.drill.load;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.Workers;
import io.refloat.drill.load.OperationChooser.Choice;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Runs random operations on one table in rounds: a burst of a few at once, some of them cancelled,
 * and when all have ended a look at the table. Rounds keep the search for a serial order small.
 */
final class OperationStream {
  private static final Duration WAIT = Duration.ofSeconds(2);

  private final Environment environment;
  private final Admin admin;
  private final Crew crew;
  private final Ledger ledger;
  private final WatchedTable table;

  OperationStream(
      Environment environment, Admin admin, Crew crew, Ledger ledger, WatchedTable table) {
    this.environment = environment;
    this.admin = admin;
    this.crew = crew;
    this.ledger = ledger;
    this.table = table;
  }

  void run(OperationChooser chooser, Duration pause, SplittableRandom random)
      throws InterruptedException {
    Optional<Look> look = table.look();
    while (look.isPresent() && !crew.isStopping()) {
      table.mark(look.get());
      crew.sleep(pause);
      List<Choice> burst = chooser.burst(look.get(), table.liveServers());
      List<SplittableRandom> randoms = burst.stream().map(_ -> random.split()).toList();
      Workers.run(
          environment,
          "operation",
          burst.size(),
          burst.size(),
          index -> {
            long invoked = ledger.now();
            Ending ending = runOne(burst.get(index).request(), randoms.get(index));
            table.record(burst.get(index).action(), ending, invoked);
          });
      look = table.look();
    }
  }

  private Ending runOne(OperationRequest chosen, RandomGenerator random)
      throws InterruptedException {
    var request = chosen.withToken("load-" + Long.toHexString(random.nextLong()));
    var inDoubt = new AtomicBoolean();
    Optional<Long> id = Optional.empty();
    try {
      id = crew.persist(() -> submit(request, inDoubt));
    } catch (RefloatException e) {

      if (e.code() == RefloatException.Code.INTERNAL) {
        ledger.reportIfInexcusable(e);
      }
    }
    if (id.isEmpty()) {
      return inDoubt.get() ? Ending.UNKNOWN : Ending.REFUSED;
    }
    try {
      return follow(id.get(), random);
    } catch (RefloatException e) {
      ledger.reportIfInexcusable(e);
      return Ending.UNENDED;
    }
  }

  private long submit(OperationRequest request, AtomicBoolean inDoubt) {
    try {
      return admin.submit(request);
    } catch (RefloatException e) {
      inDoubt.compareAndSet(false, e.effect() == RefloatException.Effect.UNKNOWN);
      throw e;
    }
  }

  private Ending follow(long id, RandomGenerator random) throws InterruptedException {
    boolean cancelled = false;
    if (random.nextInt(6) == 0) {
      crew.sleep(Duration.ofMillis(KeySpread.rank(100, random)));
      cancelled = crew.persist(() -> admin.cancel(id)).orElse(false);
    }
    Optional<Operation> seen;
    do {
      seen = crew.persist(() -> admin.await(id, WAIT));
    } while (seen.isPresent() && !Admin.hasEnded(seen.get()));
    if (seen.isEmpty()) {
      return Ending.UNENDED;
    }
    if (seen.get().getState() == Operation.State.ROLLED_BACK) {
      return Ending.ROLLED_BACK;
    }
    return cancelled ? Ending.COMPLETED_DESPITE_CANCEL : Ending.COMPLETED;
  }
}
