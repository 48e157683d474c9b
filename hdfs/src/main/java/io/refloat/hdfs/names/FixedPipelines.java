package io.refloat.hdfs.names;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.BlockWrite.ReplaceDatanodeOnFailure;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Hadoop's client from rebuilding a broken pipeline, for which it has no setting. A writer
 * that one DataNode has cut off then never comes back, and HDFS deletes no copy as left behind.
 */
record FixedPipelines(ClientProtocol nameNode) implements InvocationHandler {
  /** A client that calls the NameNode through {@code other}, which must outlive it. */
  static DFSClient clientBeside(DFSClient other, Configuration configuration) throws IOException {
    var own = new Configuration(configuration);
    own.set(ReplaceDatanodeOnFailure.POLICY_KEY, "NEVER");
    Object nameNode =
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class, Closeable.class},
            new FixedPipelines(other.getNamenode()));
    return new DFSClient(null, (ClientProtocol) nameNode, own, null);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("updateBlockForPipeline")) {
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
}
