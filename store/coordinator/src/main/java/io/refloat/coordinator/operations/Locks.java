package io.refloat.coordinator.operations;

import com.google.common.hash.Hashing;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Resource;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The names of locks. A table's is its name, so that a drop and a create take turns. A shard's is
 * its first key rather than its id, so that a split or merge also holds the children that it makes.
 */
public final class Locks {
  private static final int LONGEST_KEY_IN_A_NAME = 64;
  private static final int HASH_DIGITS = 32;

  private Locks() {}

  /** Shared by whoever reads the snapshot, and so keeps it from being deleted. */
  public static Resource snapshot(String name) {
    return Resource.named("snapshot " + name);
  }

  /** Shares the snapshot, so that it neither waits for a restore nor holds up a clone. */
  static Lock expiry(String snapshot) {
    return snapshot(snapshot).child("expiry").exclusive();
  }

  /** One walk at a time for a table, or two would keep replacing each other's goals. */
  static Lock maintenance(String table) {
    return table(table).child("maintenance").exclusive();
  }

  public static Resource table(String name) {
    return TableState.resourceOf(name);
  }

  /** Not the lock of a server's recovery, which must never wait. */
  static List<Lock> drain(String server) {
    return List.of(Resource.named("drain of " + server).exclusive());
  }

  /**
   * The table shared, and exclusively the shards that start at the keys. An operation that will be
   * refused has no keys, and just waits its turn at the table.
   */
  static List<Lock> shards(Operation operation, ClusterState state, Supplier<List<RowKey>> starts) {
    Resource table = table(operation.table());
    if (Refusal.unlessTableExists(state, operation.table()).isPresent()) {
      return List.of(table.shared());
    }
    return starts.get().stream()
        .distinct()
        .map(start -> table.child("shard " + nameOf(start)).exclusive())
        .toList();
  }

  /** Each queued operation has its own copy, however short its request was. */
  private static String nameOf(RowKey start) {
    byte[] key = start.bytes();
    if (key.length <= LONGEST_KEY_IN_A_NAME) {
      return "'" + start.escaped() + "'";
    }
    var beginning = new RowKey(Arrays.copyOf(key, LONGEST_KEY_IN_A_NAME / 2));
    return "'"
        + beginning.escaped()
        + "'... #"
        + Hashing.sha256().hashBytes(key).toString().substring(0, HASH_DIGITS);
  }
}
