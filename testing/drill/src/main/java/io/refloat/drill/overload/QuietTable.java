package io.refloat.drill.overload;

import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.History;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Jvm;
import io.refloat.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A well-behaved application, with light recorded traffic on a table of its own. It is a process of
 * its own too: the drill's holds the busy table's backlog, and the pauses in which it collects that
 * would be most of this table's latency.
 */
public final class QuietTable implements AutoCloseable {
  private static final int WRITES_PER_SECOND = 400;
  private static final int WRITES_PER_READ = 3;
  private static final int SHARDS_PER_SERVER = 4;
  private static final int PATIENCE_MINUTES = 10;
  private static final String HISTORY = "history.bin";
  private static final String RESULT = "result.txt";

  private final Process process;
  private final Path folder;

  /**
   * What it recorded, and found wrong with that.
   *
   * @param clockOffset {@link System#nanoTime}, which a machine's processes share, less the
   *     history's
   */
  record Result(History history, long clockOffset, long writes, List<String> violations) {}

  private QuietTable(Process process, Path folder) {
    this.process = process;
    this.folder = folder;
  }

  static QuietTable start(LocalCluster cluster, long seed, int servers) throws IOException {
    Path folder = Files.createTempDirectory(cluster.folder(), "quiet-table");
    var command = new ArrayList<>(Jvm.command(folder.resolve("jvm.options")));
    command.addAll(List.of("-Xms256m", "-Xmx512m", "-XX:+UseG1GC", QuietTable.class.getName()));
    command.addAll(List.of("" + cluster.folder(), "" + folder, "" + seed, "" + servers));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(cluster.logs().resolve("quiet-table.log").toFile());
    return new QuietTable(builder.start(), folder);
  }

  /** The process. It sends until its standard input ends, as it does if the drill dies. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var coordinators = LocalCluster.open(Path.of(arguments[0])).layout().coordinators();
    Path folder = Path.of(arguments[1]);
    int shards = SHARDS_PER_SERVER * Integer.parseInt(arguments[3]);
    LoadPlan plan =
        LoadPlan.of(Long.parseLong(arguments[2]), shards, WRITES_PER_SECOND)
            .withWritesPerRead(WRITES_PER_READ)
            .withNewTableName()
            .withHistoryFile(folder.resolve(HISTORY));
    try (var client = RefloatClient.connect(coordinators, DrillClients.OPTIONS);
        Load load =
            Load.create(Environment.system(), client, plan.withTable("quiet-" + plan.table()))) {
      load.startTraffic();
      System.in.readAllBytes();
      LoadReport report = load.verify();
      var lines = new ArrayList<String>();
      lines.add(Long.toString(System.nanoTime() - load.now()));
      lines.add(Long.toString(report.acknowledgedWrites()));
      report.violations().forEach(it -> lines.add(it.toString().replace('\n', ' ')));
      Files.write(folder.resolve(RESULT), lines);
    }
  }

  /** Stops the traffic, and waits until the table has been scanned and the record checked. */
  Result finish() throws IOException, InterruptedException {
    process.getOutputStream().close();
    if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
      throw new IOException("the quiet table's load failed; see quiet-table.log");
    }
    List<String> lines = Files.readAllLines(folder.resolve(RESULT));
    return new Result(
        History.read(folder.resolve(HISTORY)),
        Long.parseLong(lines.get(0)),
        Long.parseLong(lines.get(1)),
        lines.subList(2, lines.size()));
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly();
    for (String name : List.of(HISTORY, RESULT, "jvm.options", "")) {
      Files.deleteIfExists(folder.resolve(name));
    }
  }
}
