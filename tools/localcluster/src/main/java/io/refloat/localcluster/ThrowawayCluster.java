package io.refloat.localcluster;

import io.refloat.protocol.security.ProcessCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A local cluster in a new folder, whose processes and files are removed when it is closed, when
 * this JVM exits or is interrupted, and even when it is killed. It uses TLS if this process does.
 */
public final class ThrowawayCluster implements AutoCloseable {
  private static final String KEEP_LOGS = "keep-logs";

  private final LocalCluster cluster;
  private final Process reaper;
  private final Thread onExit = new Thread(this::remove, "remove-cluster");
  private boolean removed;

  /** Makes the cluster under {@code scratch}, and starts nothing: tune it, then bring it up. */
  public ThrowawayCluster(Path scratch, ClusterShape shape)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "refloat-");
    cluster = LocalCluster.openOrCreate(folder, shape);
    if (ProcessCredentials.folder().isPresent()) {
      cluster.shareCredentials(ProcessCredentials.folder().get());
    }
    cluster.keepNodesInThisSession();
    Files.createDirectories(cluster.logs());
    reaper = startReaper(cluster.folder());
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** The reaper's work, once the JVM that made the cluster has been killed. */
  public static void main(String[] folder) throws IOException, InterruptedException {
    remove(LocalCluster.open(Path.of(folder[0])));
  }

  public LocalCluster cluster() {
    return cluster;
  }

  /** Has {@link LocalCluster#logs} left behind, for somebody to find out what went wrong. */
  public synchronized void keepLogs() throws IOException {
    if (!removed) {
      Files.writeString(cluster.folder().resolve(KEEP_LOGS), "");
    }
  }

  @Override
  public void close() {
    remove();
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException e) {
      // The JVM is exiting already.
    }
  }

  private synchronized void remove() {
    if (removed) {
      return;
    }
    removed = true;
    try {
      remove(cluster);
      reaper.destroyForcibly().waitFor();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      // The reaper finishes the job when this JVM ends.
      Thread.currentThread().interrupt();
    }
  }

  private static void remove(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.retire();
    Path folder = cluster.folder();
    LocalCluster.killStrays(folder);
    for (Node node : cluster.layout().nodes()) {
      Ports.ofThisMachine().release(node.port(), folder);
      Ports.ofThisMachine().release(node.address().http().orElseThrow().port(), folder);
    }
    if (Files.notExists(folder.resolve(KEEP_LOGS))) {
      ClusterFolder.deleteTree(folder);
      return;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.filter(entry -> !entry.equals(cluster.logs())).toList()) {
        ClusterFolder.deleteTree(entry);
      }
    }
  }

  /**
   * A shell that waits on a pipe from this JVM, which the kernel closes however the JVM ends. The
   * nodes could not watch for that themselves, since they may be paused.
   */
  private static Process startReaper(Path folder) throws IOException {
    var command = new ArrayList<>(List.of("sh", "-c", "trap '' INT; read _; exec \"$@\"", "sh"));
    command.addAll(Jvm.command(folder.resolve("jvm.options")));
    command.addAll(List.of("-Xmx64m", ThrowawayCluster.class.getName(), folder.toString()));
    return Jvm.detached(command).redirectOutput(Redirect.DISCARD).start();
  }
}
