package io.refloat.drill.hollow;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import io.refloat.drill.standin.CallCounts;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.node.Disk;
import io.refloat.fileservice.node.FileNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.localcluster.SideProcess;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A process with the file nodes of some racks, and the logs of a rack that is to be lost. */
public final class HollowHost {
  /** Each node has a large disk to itself, and syncs cost nothing. */
  private static final Disk DISK =
      new Disk() {
        @Override
        public void sync(FileChannel file) {}

        @Override
        public Space space(Path folder) {
          return new Space(3L << 40, 4L << 40);
        }

        @Override
        public long ballastBytes() {
          return 0;
        }
      };

  private static final Duration APPEND_EVERY = Duration.ofSeconds(1);
  private static final int ENTRY_BYTES = 50_000;

  /** Threads that would find nothing to do, and wake a thousand times a second for it. */
  private static final Set<String> NEEDLESS = Set.of("scrubber", "ballast");

  private final Environment environment = Environment.system(Metrics.NONE, HollowHost::runIfNeeded);
  private final CallCounts calls = new CallCounts();
  private final Path folder;
  private final List<Address> catalog;
  private final Supplier<FileService> storage;

  /** Each is followed by numbers. */
  enum Question {
    /** Starts those file nodes. */
    START,
    /** Begins the logs of those incarnations, and goes on writing them. */
    WRITE_LOGS,
    /** The calls to its nodes since it was last asked, as JSON. */
    CALLS
  }

  private HollowHost(Path folder, List<Address> catalog) {
    this.folder = folder;
    this.catalog = catalog;
    this.storage = Suppliers.memoize(() -> FileService.connect(catalog));
  }

  /** Takes a folder for the nodes' own, and the catalog's addresses. */
  public static void main(String[] arguments) {
    List<Address> catalog = Stream.of(arguments).skip(1).map(Address::parse).toList();
    SideProcess.serve(new HollowHost(Path.of(arguments[0]), catalog)::answer);
  }

  private static void runIfNeeded(Runnable work) {
    if (!NEEDLESS.contains(Thread.currentThread().getName())) {
      work.run();
    }
  }

  private String answer(List<String> words) throws IOException {
    List<Integer> numbers = words.stream().skip(1).map(Integer::valueOf).toList();
    switch (Question.valueOf(words.getFirst())) {
      case START -> numbers.parallelStream().forEach(this::start);
      case WRITE_LOGS -> numbers.forEach(this::writeLog);
      case CALLS -> {
        return new ObjectMapper().writeValueAsString(calls.take());
      }
    }
    return "";
  }

  private void start(int number) {
    String name = "hollow-" + (number + 1);
    var settings =
        new FileNodeSettings(
            name,
            StandIns.rackOf(number),
            new Address("127.0.0.1", 0),
            folder.resolve(name),
            catalog);
    var phantoms = new PhantomCopies();
    Network network = serving(routes -> calls.around(phantoms.around(routes)));
    var _ = FileNode.start(settings, DISK, Timeouts.DEFAULT, network, environment);
  }

  private void writeLog(int incarnation) {
    LogWriter log = storage.get().createLog(new StoragePath(StorageLayout.serverLog(incarnation)));
    appendUntilFenced(log).join();
  }

  private CompletableFuture<?> appendUntilFenced(LogWriter log) {
    return log.append(new byte[ENTRY_BYTES])
        .thenRun(() -> environment.after(APPEND_EVERY, () -> appendUntilFenced(log)));
  }

  /** A real network, but for the handlers that it is given. */
  private static Network serving(UnaryOperator<Routes> change) {
    var real = new GrpcNetwork();
    InvocationHandler forward =
        (_, method, arguments) -> {
          if (method.getName().equals("listen")) {
            arguments[1] = change.apply((Routes) arguments[1]);
          }
          try {
            return method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (Network)
        Proxy.newProxyInstance(
            Network.class.getClassLoader(), GrpcNetwork.class.getInterfaces(), forward);
  }
}
