package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.Violation;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The load's table, on which one worker at a time runs an operation. Safe from any thread. */
final class ModelTable {
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);
  private static final int ALTERATIONS_KEPT = 8;

  final SchemaHistory schema;
  private final Environment environment;
  private final Admin admin;
  private final ModelPlan plan;
  private final ModelLedger ledger;
  private final Semaphore turn = new Semaphore(1);
  private final Deque<String> alterations = new ArrayDeque<>();
  private long operations;

  /** What a worker does in its turn. */
  interface Work {
    void run() throws InterruptedException;
  }

  ModelTable(
      Environment environment,
      Admin admin,
      ModelPlan plan,
      ModelLedger ledger,
      List<Family> families) {
    this.environment = environment;
    this.admin = admin;
    this.plan = plan;
    this.ledger = ledger;
    admin.run(OperationRequest.createTable(plan.table(), families, plan.splitKeys()));
    schema = new SchemaHistory(families);
    note(families + " at first");
  }

  /** Does nothing if another worker has the turn. The methods below are called only in one. */
  void inTurn(Work work) throws InterruptedException {
    if (turn.tryAcquire()) {
      try {
        work.run();
      } finally {
        turn.release();
      }
    }
  }

  /** Returns false if it was rolled back. */
  boolean set(Family family) throws InterruptedException {
    schema.beginSetting(family, ledger.now());
    var request = OperationRequest.alterTable(plan.table(), List.of(family), List.of());
    return alter(request, family.name(), family.toString());
  }

  void dropAndAdd(Family family) throws InterruptedException {
    schema.beginDropping(family.name(), ledger.now());
    var request = OperationRequest.alterTable(plan.table(), List.of(), List.of(family.name()));
    boolean missing = alter(request, family.name(), "drop of " + family.name());
    while (missing) {
      missing = !set(family);
    }
  }

  /** Splits, merges or moves the shard of a row. It is fine if that is refused. */
  void reshape(ByteString row, RequestChooser chooser) throws InterruptedException {
    List<String> servers =
        persist(admin::status).getServersList().stream().map(ServerStatus::getName).toList();
    try {
      run(
          chooser.oneOf(
              List.of(
                  OperationRequest.splitShard(plan.table(), row),
                  OperationRequest.mergeShards(plan.table(), row),
                  OperationRequest.moveShard(plan.table(), row, chooser.oneOf(servers)))));
    } catch (RefloatException e) {
      if (e.code() == RefloatException.Code.INTERNAL) {
        ledger.add(Violation.of(Promise.VALID_REQUEST, "an operation met a bug", List.of(e)));
      }
    }
  }

  synchronized List<String> latestAlterations() {
    return List.copyOf(alterations);
  }

  private boolean alter(OperationRequest request, String family, String what)
      throws InterruptedException {
    note(what + " begins");
    boolean completed = run(request);
    if (completed) {
      schema.complete(family, ledger.now());
      ledger.alterations.increment();
    } else {
      schema.rollBack();
    }
    note(what + (completed ? " has completed" : " was rolled back"));
    return completed;
  }

  private boolean run(OperationRequest request) throws InterruptedException {
    OperationRequest once = request.withToken(plan.table() + "-" + ++operations);
    long id = persist(() -> admin.submit(once));
    return persist(() -> admin.await(id)).getState() == Operation.State.COMPLETED;
  }

  private <T> T persist(Supplier<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (RefloatException e) {
        if (!ledger.isPassing(e)) {
          throw e;
        }
        environment.sleep(RETRY_AFTER);
      }
    }
  }

  private synchronized void note(String event) {
    if (alterations.size() == ALTERATIONS_KEPT) {
      alterations.removeFirst();
    }
    alterations.add(ledger.now() + " " + event);
  }
}
