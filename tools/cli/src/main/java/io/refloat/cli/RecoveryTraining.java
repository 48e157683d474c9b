package io.refloat.cli;

import static io.refloat.cli.rehearsal.SampleRequests.key;
import static io.refloat.client.OperationRequest.mergeShards;

import io.refloat.cli.rehearsal.SampleRequests;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.node.Disk;
import io.refloat.fileservice.node.FileNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.localcluster.Layout;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.server.checkpoint.CheckpointPolicy;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The part of the {@link AotTrainingRun} in which a rack is lost with unflushed edits. Without it,
 * every survivor would load and link the classes of a recovery in the middle of its first blackout.
 */
final class RecoveryTraining {
  private static final String TABLE = "recovered";
  private static final String DOOMED = "doomed";
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final int SHARDS = 16;
  private static final int BATCH_ROWS = 500;
  private static final int VALUE_BYTES = 400;

  /** About 10 MB of the doomed server's log. */
  private static final int BATCHES = 100;

  /** So that it leaves runs as well as a tail, however quickly its log is written. */
  private static final CheckpointPolicy OFTEN =
      new CheckpointPolicy(256 << 10, Duration.ofMillis(50));

  private RecoveryTraining() {}

  /** Adds a rack to a running cluster, with a file node in {@code folder}, and loses it. */
  static void play(Layout layout, Path folder) throws InterruptedException {
    Environment environment = Environment.system();
    var identity = new ServerIdentity(DOOMED, DOOMED, ANY_PORT);
    var server = ServerSettings.of(identity, layout.coordinators()).withAhead(OFTEN);
    var fileNode =
        new FileNodeSettings(DOOMED + "-files", DOOMED, ANY_PORT, folder, layout.catalog());
    try (var storage = FileService.connect(layout.catalog());
        var client = RefloatClient.connect(layout.coordinators(), ClientOptions.DEFAULT)) {
      var requests = new SampleRequests(client, TABLE, environment);
      try (var network = new GrpcNetwork();
          var ofFileNode = new GrpcNetwork();
          var _ = FileNode.start(fileNode, Disk.REAL, Timeouts.DEFAULT, ofFileNode, environment);
          var _ = StorageServer.start(server, environment, network, storage)) {
        requests.awaitLive(DOOMED);
        requests.create(SHARDS);
        requests.reshape(DOOMED);
        exercise(requests, BATCHES);
      }
      requests.revisit(BATCH_ROWS);
      exercise(requests, BATCHES / 10);
      requests.putLarge();
      client.admin().run(mergeShards(TABLE, key(0)));
    }
  }

  private static void exercise(SampleRequests requests, int batches) {
    for (int batch = 0; batch < batches; batch++) {
      requests.add(BATCH_ROWS, VALUE_BYTES);
      requests.revisit(1);
    }
  }
}
