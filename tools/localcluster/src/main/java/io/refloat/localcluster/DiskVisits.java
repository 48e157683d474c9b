package io.refloat.localcluster;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.refloat.environment.Timeouts;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Does something on every node's disk at once, so that one that hangs holds up no other. */
public final class DiskVisits {
  private DiskVisits() {}

  public interface Visit {
    void to(Node node) throws IOException;
  }

  /** Returns what each failed visit threw, or a {@link TimeoutException} if it has not ended. */
  public static Map<Node, Throwable> failures(Collection<Node> nodes, Visit visit) {
    var visits = new LinkedHashMap<Node, FutureTask<Node>>();
    for (Node node : nodes) {
      var task =
          new FutureTask<>(
              () -> {
                visit.to(node);
                return node;
              });
      Thread.ofPlatform().daemon().start(task);
      visits.put(node, task);
    }
    long deadline = System.nanoTime() + Timeouts.DEFAULT.diskCall().toNanos();
    var failures = new LinkedHashMap<Node, Throwable>();
    visits.forEach(
        (node, task) -> {
          try {
            Uninterruptibles.getUninterruptibly(
                task, deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
          } catch (TimeoutException _) {
            failures.put(node, new TimeoutException("its disk does not answer"));
          } catch (ExecutionException e) {
            failures.put(node, requireNonNull(e.getCause()));
          }
        });
    return failures;
  }
}
