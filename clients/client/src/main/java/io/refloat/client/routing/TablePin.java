package io.refloat.client.routing;

import com.google.protobuf.Message;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ScanReply;

/**
 * The table and families to which the requests of one piece of work keep. They are taken from its
 * first answer, since this client's map may still show a table that was dropped before it began.
 * Safe to use from any thread.
 */
final class TablePin {
  private volatile long tableId;
  private volatile long familySet;

  /** With 0, any table will do until one has answered. */
  TablePin(long tableId) {
    this.tableId = tableId;
  }

  boolean allows(long table) {
    return tableId == 0 || tableId == table;
  }

  /** Whether a map that shows this table has yet to learn of the pinned one. Ids rise. */
  boolean isNewerThan(long table) {
    return tableId > table;
  }

  /** The servers' token for the families, or 0, which asks for one. */
  long familySet() {
    return familySet;
  }

  /** Takes in an answer, unless it comes from another table than an earlier one did. */
  boolean accept(long table, Message answer) {
    if (familySet == 0) {
      pinTo(table, answer);
    }
    return allows(table);
  }

  private synchronized void pinTo(long table, Message answer) {
    if (familySet == 0 && allows(table)) {
      tableId = table;
      familySet = familySetIn(answer);
    }
  }

  private static long familySetIn(Message answer) {
    if (answer instanceof Outcome outcome) {
      return outcome.getFamilySet();
    }
    return answer instanceof Got got ? got.getFamilySet() : ((ScanReply) answer).getFamilySet();
  }
}
