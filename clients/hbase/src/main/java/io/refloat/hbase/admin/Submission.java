package io.refloat.hbase.admin;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.hbase.mapping.Failures;
import io.refloat.hbase.mapping.TableNames;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Operation.Obstacle;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;

/**
 * One operation on a table. Only the cluster judges whether it can be done, and the program gets
 * the same exception whether it is refused on arrival or when its turn comes.
 */
final class Submission {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);

  /** Makes HBase's exception for an obstacle, from the cluster's message. It may also throw it. */
  interface Explanation {
    IOException of(String message) throws IOException;
  }

  private final Cluster cluster;
  private final TableName table;
  private final Map<Obstacle, Explanation> explanations = new EnumMap<>(Obstacle.class);

  Submission(Cluster cluster, TableName table) {
    this.cluster = cluster;
    this.table = table;
    explanations.put(Obstacle.NOT_FOUND, message -> new TableNotFoundException(table));
    explanations.put(Obstacle.ALREADY_EXISTS, message -> new TableExistsException(table));
  }

  Submission explaining(Obstacle obstacle, Explanation explanation) {
    explanations.put(obstacle, explanation);
    return this;
  }

  /**
   * As in HBase, this itself throws what the operation's first check finds, unless that has to wait
   * for other operations. The request is given the table's name in Refloat.
   */
  Submitted submit(Function<String, OperationRequest> request) throws IOException {
    long id = send(request.apply(TableNames.toRefloat(table)));
    Operation seen = cluster.ask(table, (admin, name) -> admin.await(id, Duration.ZERO));
    while (awaitsOnlyItsCheck(seen)) {
      seen = cluster.ask(table, (admin, name) -> admin.await(id, BETWEEN_LOOKS));
    }
    requireNotRolledBack(seen);
    return () -> requireNotRolledBack(cluster.ask(table, (admin, name) -> admin.await(id)));
  }

  private long send(OperationRequest request) throws IOException {
    try {
      return cluster.link().client().admin().submit(request);
    } catch (RefloatException e) {
      throw switch (e.code()) {
        case NOT_FOUND -> explain(Obstacle.NOT_FOUND, String.valueOf(e.getMessage()));
        case ALREADY_EXISTS -> explain(Obstacle.ALREADY_EXISTS, String.valueOf(e.getMessage()));
        default -> Failures.toHBase(e, table);
      };
    }
  }

  private static boolean awaitsOnlyItsCheck(Operation operation) {
    return !Admin.hasEnded(operation)
        && operation.getBlockersCount() == 0
        && operation.getSteps().getCurrent() == 0;
  }

  private void requireNotRolledBack(Operation operation) throws IOException {
    if (operation.getState() == Operation.State.ROLLED_BACK) {
      throw explain(
          operation.getObstacle(),
          "operation %d was rolled back: %s".formatted(operation.getId(), operation.getReason()));
    }
  }

  private IOException explain(Obstacle obstacle, String message) throws IOException {
    return explanations.getOrDefault(obstacle, DoNotRetryIOException::new).of(message);
  }
}
