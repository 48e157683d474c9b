package io.refloat.drill.sideload;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.drill.load.Setbacks;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sees the operations of one trial through, whatever the faults, and so knows their outcomes. */
final class PatientOperator {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Under none of these may a cell expire. */
  private static final List<Duration> AGES =
      List.of(Duration.ZERO, Duration.ofDays(4_000), Duration.ofDays(8_000));

  private final Environment environment;
  private final RefloatClient client;
  private final String table;
  private final RandomGenerator random;
  private final Setbacks setbacks;
  private final BooleanSupplier faultsHaveBegun;
  private int tokens;
  private int changesOfLimits;

  PatientOperator(TrialSetting setting) {
    environment = setting.environment();
    client = setting.client();
    table = setting.table();
    random = setting.random();
    setbacks = setting.setbacks();
    faultsHaveBegun = setting.faultsHaveBegun();
  }

  int submissions() {
    return tokens;
  }

  int changesOfLimits() {
    return changesOfLimits;
  }

  /** Submits a split or merge, and often new limits, to go on beside what comes next. */
  void reshape() throws InterruptedException {
    splitOrMerge();
    if (random.nextBoolean()) {
      Family limited =
          Family.named(SideLoad.FAMILY)
              .withMaxVersions(random.nextInt(1, 4))
              .withMaxAge(AGES.get(random.nextInt(AGES.size())));
      changesOfLimits++;
      submit(OperationRequest.alterTable(table, List.of(limited), List.of()));
    }
  }

  void splitOrMerge() throws InterruptedException {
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

  /** Only a fault may roll it back. */
  Operation attempt(OperationRequest request) throws InterruptedException {
    Operation ended = awaitEnd(request);
    if (ended.getState() == Operation.State.ROLLED_BACK) {
      requireAFault(ended.getDescription() + " was rolled back: " + ended.getReason());
    }
    return ended;
  }

  Operation attemptWithin(Duration deadline, OperationRequest request) throws InterruptedException {
    return awaitEnd(request.withDeadline(deadline));
  }

  void requireAFault(String toExcuse) {
    if (!faultsHaveBegun.getAsBoolean()) {
      throw new IllegalStateException("%s: with no fault, %s".formatted(table, toExcuse));
    }
  }

  private Operation awaitEnd(OperationRequest request) throws InterruptedException {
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
        if (!setbacks.isPassing(e)) {
          throw e;
        }
        environment.sleep(PAUSE);
      }
    }
  }
}
