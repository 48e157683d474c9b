package io.refloat.cli;

import com.google.common.reflect.Reflection;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The part of the {@link AotTrainingRun} in which a log is fenced whose last append has reached
 * only one copy. A cut leaves some of a rack's logs so, and the slowest fence sets its blackout.
 */
final class SealTraining {
  private static final StoragePath LOG = new StoragePath("training/cut");

  private final AtomicBoolean isCut = new AtomicBoolean();
  private final AtomicBoolean hasOneGotThrough = new AtomicBoolean();

  private SealTraining() {}

  static void play(List<Address> catalog) throws InterruptedException {
    new SealTraining().cutAndFence(catalog);
  }

  private void cutAndFence(List<Address> catalog) throws InterruptedException {
    Environment environment = Environment.system();
    try (var network = new GrpcNetwork();
        var writing =
            FileService.connect(catalog, Timeouts.DEFAULT, cuttable(network), environment);
        var fencing = FileService.connect(catalog)) {
      LogWriter writer = writing.createLog(LOG);
      writer.append(new byte[1]).join();
      isCut.set(true);
      var _ = writer.append(new byte[1]);
      environment.sleep(Timeouts.DEFAULT.lagCheck());
      environment.start("prepare-fence", () -> fencing.prepareFence(LOG));
      fencing.fenceExistingLog(LOG);
    }
  }

  private Network cuttable(Network network) {
    return Reflection.newProxy(
        Network.class,
        (_, method, arguments) -> {
          Object result = method.invoke(network, arguments);
          return result instanceof ClientCall<?, ?> stream ? cuttable(stream) : result;
        });
  }

  private <Q, R> ClientCall<Q, R> cuttable(ClientCall<Q, R> stream) {
    return new ForwardingClientCall.SimpleForwardingClientCall<>(stream) {
      @Override
      public void sendMessage(Q message) {
        if (!isCut.get() || !hasOneGotThrough.getAndSet(true)) {
          super.sendMessage(message);
        }
      }
    };
  }
}
