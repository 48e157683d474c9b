package io.refloat.cli.cluster;

import com.google.protobuf.ByteString;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.localcluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A caller who writes one row of a local cluster two hundred times a second, until closed. */
record Hammer(RefloatClient client, ScheduledExecutorService thread) implements AutoCloseable {
  static Hammer on(Path cluster, String caller, String table, ByteString row) {
    var options = ClientOptions.DEFAULT.withCaller(caller).withTimeout(Duration.ofSeconds(10));
    var client = RefloatClient.connect(LocalCluster.open(cluster).layout().coordinators(), options);
    var change = RowChange.of(row).put("f", "q", "v");
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    var _ =
        thread.scheduleAtFixedRate(
            () -> client.table(table).writeAsync(change), 0, 5, TimeUnit.MILLISECONDS);
    return new Hammer(client, thread);
  }

  @Override
  public void close() {
    thread.close();
    client.close();
  }
}
