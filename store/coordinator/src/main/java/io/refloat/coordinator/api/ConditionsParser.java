package io.refloat.coordinator.api;

import static io.refloat.coordinator.api.OperationParser.require;

import io.refloat.coordinator.operations.Conditional;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.protocol.admin.Conditions;
import io.refloat.protocol.admin.SubmitRequest;
import java.util.List;

/** Puts a request's conditions around its operation. */
final class ConditionsParser {
  /** As many as a merge locks. */
  private static final int MOST_SHARDS = 2;

  private ConditionsParser() {}

  static Refusable operation(SubmitRequest request) {
    Refusable plain = OperationParser.operation(request);
    if (!request.hasConditions() && !request.getThenEnables()) {
      return plain;
    }
    require(
        request.hasAlterTable()
            || request.hasDropTable()
            || request.hasDeleteRows()
            || request.hasRestoreSnapshot()
            || request.hasMergeShards(),
        "only an alteration, a drop, a deletion of rows, a restore or a merge has conditions");
    require(
        request.hasDeleteRows() || !request.getThenEnables(),
        "only a deletion of rows can end by enabling its table");
    require(
        request.getConditions().getShardIdsCount() <= MOST_SHARDS,
        "conditions name at most " + MOST_SHARDS + " shards");
    require(
        request.hasMergeShards() || !request.getConditions().hasJoint(),
        "only a merge has a joint");
    Conditions.Joint joint = request.getConditions().getJoint();
    List.of(joint.getAt(), joint.getRangeStart(), joint.getRangeEnd())
        .forEach(OperationParser::key);
    return new Conditional(plain, request.getConditions(), request.getThenEnables());
  }
}
