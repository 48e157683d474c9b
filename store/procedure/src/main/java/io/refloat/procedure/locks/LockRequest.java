package io.refloat.procedure.locks;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Resource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All the locks of one procedure, which are granted together or not at all. */
public final class LockRequest {
  final ProcedureId owner;
  final boolean urgent;

  /** Each resource once, the implied ones included. */
  final List<Lock> claims;

  boolean granted;

  private final List<Lock> locks;

  public LockRequest(ProcedureId owner, boolean urgent, List<Lock> locks) {
    this.owner = owner;
    this.urgent = urgent;
    this.locks = locks;
    this.claims = withImplied(locks);
  }

  /** The locks as they were asked for. */
  public List<Lock> locks() {
    return locks;
  }

  public boolean granted() {
    return granted;
  }

  /** Whether holding these locks already keeps out everyone whom {@code lock} would. */
  public boolean covers(Lock lock) {
    for (Lock claim : claims) {
      boolean enough =
          claim.exclusive() ? liesWithin(lock.resource(), claim.resource()) : claim.equals(lock);
      if (enough) {
        return true;
      }
    }
    return false;
  }

  /** The one order of all queues: urgent requests first, and then by age. */
  int compareTurn(LockRequest other) {
    return urgent == other.urgent ? owner.compareTo(other.owner) : urgent ? -1 : 1;
  }

  private static boolean liesWithin(@Nullable Resource inner, Resource outer) {
    return inner != null && (inner.equals(outer) || liesWithin(inner.parent(), outer));
  }

  private static List<Lock> withImplied(List<Lock> locks) {
    var strongest = new LinkedHashMap<Resource, Lock>();
    for (Lock lock : locks) {
      for (Resource above = lock.resource().parent(); above != null; above = above.parent()) {
        strongest.computeIfAbsent(above, Resource::shared);
      }
      strongest.merge(lock.resource(), lock, (known, next) -> known.exclusive() ? known : next);
    }
    return new ArrayList<>(strongest.values());
  }
}
