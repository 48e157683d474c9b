package io.refloat.comparison.hbase;

import static java.lang.System.currentTimeMillis;

import io.refloat.comparison.requests.RequestWorkload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The command that starts HBase, takes one measurement, and removes it again. */
public final class HBaseBenchmark {
  private HBaseBenchmark() {}

  public static void main(String[] args) {
    // HBase's client leaves threads that would keep the process alive.
    System.exit(run(List.of(args)));
  }

  private static int run(List<String> args) {
    HBaseOptions options;
    try {
      options = HBaseOptions.parse(args);
    } catch (IllegalArgumentException e) {
      System.err.println("hbase: " + e.getMessage());
      return 2;
    }
    try {
      Path logs =
          Files.createDirectories(
              Path.of("target", "logs", args.get(0) + "-" + currentTimeMillis()));
      System.out.printf(
          "== %s; logs in %s; load average %s%n",
          String.join(" ", args),
          logs.toAbsolutePath(),
          Files.readString(Path.of("/proc/loadavg")).split(" ")[0]);
      HBaseCluster cluster = HBaseCluster.start(options, new ServerLogs(logs));
      int regions = options.servers() * options.regions();
      if (options.recover()) {
        new RecoveryMeasurement(cluster, SampleTable.create(cluster.connection(), regions))
            .run(options);
      } else {
        RequestWorkload.run(HBaseRequests.onNewTable(cluster.connection(), regions));
      }
      return 0;
    } catch (Throwable e) {
      e.printStackTrace();
      return 1;
    }
  }
}
