package io.refloat.drill.sideload;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.drill.load.Load;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sees the operations of one trial through, whatever the faults, and so knows their outcomes. */
final class PatientOperator {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Environment environment;
  private final RefloatClient client;
  private final String table;
  private final RandomGenerator random;
  private int tokens;

  PatientOperator(
      Environment environment, RefloatClient client, String table, RandomGenerator random) {
    this.environment = environment;
    this.client = client;
    this.table = table;
    this.random = random;
  }

  int submissions() {
    return tokens;
  }

  /** Submits a split or merge, to go on beside what comes next. */
  void reshape() throws InterruptedException {
    ByteString key = ByteString.copyFromUtf8(Integer.toString(random.nextInt(1, 10)));
    try {
      submit(
          random.nextBoolean()
              ? OperationRequest.splitShard(table, key)
              : OperationRequest.mergeShards(table, key));
    } catch (RefloatException e) {
      // The cluster's own splits and merges may have left nothing to do there.
      if (e.code() != RefloatException.Code.INVALID) {
        throw e;
      }
    }
  }

  /** Tries again after each rollback, and returns the id of the operation that completed. */
  long insistOn(OperationRequest request) throws InterruptedException {
    Operation ended;
    do {
      ended = attempt(request);
    } while (ended.getState() != Operation.State.COMPLETED);
    return ended.getId();
  }

  Operation attempt(OperationRequest request) throws InterruptedException {
    long id = submit(request);
    return retrying(() -> client.admin().await(id));
  }

  private long submit(OperationRequest request) throws InterruptedException {
    OperationRequest once = request.withToken(table + " " + ++tokens);
    return retrying(() -> client.admin().submit(once));
  }

  <T> T retrying(Supplier<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (RefloatException e) {
        if (!Load.isPassing(e)) {
          throw e;
        }
        environment.sleep(PAUSE);
      }
    }
  }
}
