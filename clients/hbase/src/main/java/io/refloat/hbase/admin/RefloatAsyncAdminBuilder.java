package io.refloat.hbase.admin;

import io.refloat.hbase.call.ClusterLink;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.client.AsyncAdmin;
import org.apache.hadoop.hbase.client.AsyncAdminBuilder;

/**
 * Its settings concern the retries of HBase's own client, and have no effect. Calls go by the
 * connection's timeout, and operations by their deadlines in the cluster.
 */
public record RefloatAsyncAdminBuilder(ClusterLink link, Executor callbacks)
    implements AsyncAdminBuilder {
  @Override
  public AsyncAdminBuilder setOperationTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncAdminBuilder setRpcTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncAdminBuilder setRetryPause(long pause, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncAdminBuilder setRetryPauseForServerOverloaded(long pause, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncAdminBuilder setMaxAttempts(int attempts) {
    return this;
  }

  @Override
  public AsyncAdminBuilder setStartLogErrorsCnt(int count) {
    return this;
  }

  @Override
  public AsyncAdmin build() {
    return Admins.async(link, callbacks);
  }
}
