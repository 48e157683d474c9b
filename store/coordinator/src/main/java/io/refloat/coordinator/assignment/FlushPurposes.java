package io.refloat.coordinator.assignment;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.control.Flush;

/** Tells a server what the operation that wants a flush will do next. */
final class FlushPurposes {
  private FlushPurposes() {}

  static Flush.Purpose of(PendingCommand.Need need, Transaction<?, ?, ?> transaction) {
    if (need.kind() != PendingCommand.Kind.FLUSH) {
      return Flush.Purpose.ORDINARY;
    }
    var operation = new ProcedureId(need.flushRequest());
    return switch (transaction.procedure(operation).map(ProcedureStatus::kind).orElse("")) {
      case "attach_files" -> Flush.Purpose.LOAD;
      case "drop_table", "truncate_table", "delete_range" -> Flush.Purpose.DELETION;
      default -> Flush.Purpose.ORDINARY;
    };
  }
}
