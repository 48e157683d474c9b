package io.refloat.hbase.differential;

import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.hadoop.hbase.util.EnvironmentEdge;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;

/**
 * Starts HBase with a clock that stands still within a batch of writes, whose outcome would
 * otherwise depend on when it ticks. HBase's server is not on the tests' class path, hence the
 * reflection.
 */
final class StandingClock implements EnvironmentEdge {
  private static final String IPC = "org.apache.hadoop.hbase.ipc.";

  private final Method currentCall = Class.forName(IPC + "RpcServer").getMethod("getCurrentCall");
  private final Method request = Class.forName(IPC + "RpcCall").getMethod("getParam");
  private final Method receivedAt = Class.forName(IPC + "RpcCall").getMethod("getReceiveTime");
  private final Path ticking;

  private StandingClock(Path ticking) throws ReflectiveOperationException {
    this.ticking = ticking;
  }

  /** Takes the path of a file. While that exists, the clock is HBase's usual one. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    EnvironmentEdgeManager.injectEdge(new StandingClock(Path.of(arguments[0])));
    Class.forName("org.apache.hadoop.hbase.master.HMaster")
        .getMethod("main", String[].class)
        .invoke(null, (Object) new String[] {"start"});
  }

  @Override
  public long currentTime() {
    try {
      Optional<?> call = (Optional<?>) currentCall.invoke(null);
      return call.isPresent() && isBatch(request.invoke(call.get())) && !Files.exists(ticking)
          ? (long) receivedAt.invoke(call.get())
          : System.currentTimeMillis();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this HBase does not tell of its calls", e);
    }
  }

  private static boolean isBatch(Object request) {
    return request.getClass().getSimpleName().equals("MultiRequest");
  }
}
