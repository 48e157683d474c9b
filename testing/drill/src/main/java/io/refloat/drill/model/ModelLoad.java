package io.refloat.drill.model;

import com.google.common.base.Throwables;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.Violation;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Workers on a table of their own, whose every answer is checked as it comes. Call it from one
 * thread: {@link #start}, then faults, and after those are healed {@link #readAll}.
 */
public final class ModelLoad implements AutoCloseable {
  /** Twice the longest time for which a shard may be offline. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Environment environment;
  private final ModelPlan plan;
  private final ModelLedger ledger;
  private final List<ModelWorker> workers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private CompletableFuture<?> ended = CompletableFuture.completedFuture(null);
  private volatile boolean stopping;
  private volatile boolean closed;

  private interface Task {
    void run(ModelWorker worker) throws InterruptedException;
  }

  /**
   * Creates the plan's table. The workers share out the clients, which stay the caller's to close.
   *
   * @param violations is called from any thread
   */
  public ModelLoad(
      Environment environment,
      List<RefloatClient> clients,
      ModelPlan plan,
      Consumer<Violation> violations) {
    this.environment = environment;
    this.plan = plan;
    ledger = new ModelLedger(environment, violation -> unlessClosed(violations, violation));
    var random = new SplittableRandom(plan.seed());
    var chooser = new RequestChooser(random.split(), ledger::now);
    List<Family> families = Columns.FAMILIES.stream().map(chooser::limits).toList();
    var table = new ModelTable(environment, clients.getFirst().admin(), plan, ledger, families);
    for (int number = 0; number < plan.workers(); number++) {
      RefloatClient client = clients.get(number % clients.size());
      workers.add(
          new ModelWorker(number, plan, client.table(plan.table()), table, ledger, random.split()));
    }
  }

  /**
   * From now on, a refusal for lack of room breaks a promise unless {@code mayBeFull} allows it.
   */
  public void expectFullDisksWhile(BooleanSupplier mayBeFull) {
    ledger.disksMayBeFull = mayBeFull;
  }

  public void start() {
    onEachWorker(
        worker -> {
          while (!stopping) {
            worker.step();
            long pause = environment.random().nextLong(2 * plan.pause().toNanos());
            environment.sleep(Duration.ofNanos(pause));
          }
        });
  }

  /** Waits for the requests and operations that are under way. Returns whether they ended. */
  public boolean stop() throws InterruptedException {
    stopping = true;
    return awaitEnd("the requests and operations that were under way");
  }

  /** Stops, and checks all of every row. */
  public void readAll() throws InterruptedException {
    if (stop()) {
      onEachWorker(worker -> worker.readAll(() -> environment.sleep(plan.pause())));
      awaitEnd("the reading of every row");
    }
  }

  /** To be told of cold starts, by whoever causes them. */
  public TimeOff timeOff() {
    return ledger.timeOff;
  }

  public ModelFigures figures() {
    return ledger.figures();
  }

  /** Abandons whatever still runs. */
  @Override
  public void close() {
    closed = true;
    stopping = true;
    threads.forEach(Thread::interrupt);
  }

  private void onEachWorker(Task task) {
    threads.clear();
    var ends = new ArrayList<CompletableFuture<Boolean>>();
    for (ModelWorker worker : workers) {
      var end = new CompletableFuture<Boolean>();
      ends.add(end);
      threads.add(environment.start("model-" + threads.size(), () -> run(task, worker, end)));
    }
    ended = CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new));
  }

  private void run(Task task, ModelWorker worker, CompletableFuture<Boolean> end) {
    try {
      task.run(worker);
    } catch (InterruptedException | RuntimeException | Error e) {
      List<String> trace = Throwables.getStackTraceAsString(e).lines().limit(8).toList();
      ledger.add(new Violation(Promise.DECIDED, "a worker of the model failed", trace));
    } finally {
      end.complete(true);
    }
  }

  private boolean awaitEnd(String what) throws InterruptedException {
    try {
      environment.await(ended, PATIENCE);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      String summary = "on %s, %s did not end".formatted(plan.table(), what);
      ledger.add(new Violation(Promise.BACK_IN_TIME, summary, List.of()));
      return false;
    }
  }

  private void unlessClosed(Consumer<Violation> violations, Violation violation) {
    if (!closed) {
      violations.accept(violation);
    }
  }
}
