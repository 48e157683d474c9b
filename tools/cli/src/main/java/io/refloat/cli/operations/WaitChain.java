package io.refloat.cli.operations;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.refloat.client.Admin;
import io.refloat.client.RefloatException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An operation, and all that it waits for: those in the way of its locks, those in their way, and
 * so on, down to the ones that are running or stuck.
 */
record WaitChain(@JsonUnwrapped OperationView operation, List<Link> chain) {
  /** A queue can be thousands long, and whoever holds a lock comes up long before this. */
  private static final int LONGEST = 50;

  /** {@code depth} is 1 for one that is directly in the way, and each follows the one it blocks. */
  record Link(int depth, @JsonUnwrapped OperationView operation) {}

  static WaitChain of(Admin admin, long id) {
    var start = new WaitChain(OperationView.of(admin.operation(id)), new ArrayList<>());
    start.follow(admin, start.operation, 1, new HashSet<>(Set.of(id)));
    return start;
  }

  private void follow(Admin admin, OperationView waiter, int depth, Set<Long> seen) {
    Stream<Long> blockers = waiter.blockers().stream().map(OperationView.Blocker::operation);
    for (long id : Stream.concat(blockers, waiter.children().stream()).toList()) {
      if (chain.size() < LONGEST && seen.add(id)) {
        try {
          OperationView next = OperationView.of(admin.operation(id));
          chain.add(new Link(depth, next));
          follow(admin, next, depth + 1, seen);
        } catch (RefloatException e) {
          // One that has been forgotten since is in nobody's way.
          if (e.code() != RefloatException.Code.NOT_FOUND) {
            throw e;
          }
        }
      }
    }
  }

  String text() {
    var lines = new ArrayList<>(List.of(operation.details()));
    if (!chain.isEmpty()) {
      lines.add("In its way:");
    }
    chain.forEach(link -> lines.add("  ".repeat(link.depth) + describe(link.operation)));
    return String.join("\n", lines);
  }

  private static String describe(OperationView blocker) {
    var line = new StringBuilder(blocker.summary());
    if (blocker.step() != null) {
      line.append(" at '").append(blocker.step()).append("'");
    }
    if (blocker.reason() != null) {
      line.append(", because ").append(blocker.reason());
    }
    if (blocker.submitter() != null) {
      line.append("; by ").append(blocker.submitter());
    }
    if (blocker.blockers().isEmpty() && blocker.ended() == null) {
      line.append(
          blocker.committed()
              ? "; it only goes forward"
              : "; 'refloat op cancel " + blocker.id() + "' rolls it back");
    }
    return line.toString();
  }
}
