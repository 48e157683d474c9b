package io.refloat.hdfs.names;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Hadoop's client from rebuilding a broken pipeline, for which it has no setting. A writer
 * that one DataNode has cut off then never comes back, and HDFS deletes no copy as left behind.
 */
record FixedPipelines(ClientProtocol nameNode) implements InvocationHandler {
  private static final Set<String> REBUILDING =
      Set.of("getAdditionalDatanode", "updateBlockForPipeline");

  /** A client that calls the NameNode through {@code other}, which must outlive it. */
  static DFSClient clientBeside(DFSClient other, Configuration configuration) throws IOException {
    Object nameNode =
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class, Closeable.class},
            new FixedPipelines(other.getNamenode()));
    return new DFSClient(null, (ClientProtocol) nameNode, configuration, null);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (REBUILDING.contains(method.getName())
        && Stream.of(arguments).anyMatch(FixedPipelines::isBegun)) {
      throw new IOException("a segment stays on the DataNodes that it began on");
    }
    try {
      return method.getDeclaringClass() == Closeable.class
          ? null
          : method.invoke(nameNode, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** Before its first byte, the same calls lead a new pipeline around DataNodes that are dead. */
  private static boolean isBegun(Object argument) {
    return argument instanceof ExtendedBlock block && block.getNumBytes() > 0;
  }
}
