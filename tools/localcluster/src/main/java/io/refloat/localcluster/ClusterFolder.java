package io.refloat.localcluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.refloat.protocol.security.AccessRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;

/**
 * What a local cluster, or one machine of a larger one, keeps on disk.
 *
 * <pre>
 * cluster.json       a local cluster's layout, or else
 * machine.json       a machine's plan
 * cluster-id         the id of its cluster, once that has served
 * logs/NODE.log      everything that the node printed
 * logs/NODE-gc.log   on a machine, its collector's pauses
 * nodes/NODE/data/   its disk
 * tls/               a local cluster's certificates, if it uses TLS
 * </pre>
 */
record ClusterFolder(Path root) {
  private static final int TRIES_TO_DELETE = 3;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** Links are resolved, so that every name for a folder finds the same processes. */
  static ClusterFolder at(Path path) {
    try {
      return new ClusterFolder(path.toFile().getCanonicalFile().toPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Tries again, because a drill that is being stopped deletes its own files meanwhile. */
  static void deleteTree(Path tree) throws IOException {
    for (int tries = 1; Files.exists(tree); tries++) {
      try {
        MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
      } catch (IOException e) {
        if (tries >= TRIES_TO_DELETE) {
          throw e;
        }
      }
    }
  }

  Path logs() {
    return root.resolve("logs");
  }

  Path log(Node node) {
    return logs().resolve(node.name() + ".log");
  }

  Path collectorLog(Node node) {
    return logs().resolve(node.name() + "-gc.log");
  }

  Path nodes() {
    return root.resolve("nodes");
  }

  Path home(Node node) {
    return nodes().resolve(node.name());
  }

  Path data(Node node) {
    return home(node).resolve("data");
  }

  CertificateAuthority authority() {
    return new CertificateAuthority(root.resolve("tls"));
  }

  Optional<Path> credentials(AccessRole role) {
    return Files.exists(authority().root())
        ? Optional.of(authority().folderOf(role))
        : Optional.empty();
  }

  SavedClusterId clusterId() {
    return new SavedClusterId(root.resolve("cluster-id"));
  }

  Path layoutFile() {
    return root.resolve("cluster.json");
  }

  boolean hasLayout() {
    return Files.exists(layoutFile());
  }

  Layout readLayout() {
    if (!hasLayout()) {
      throw new IllegalStateException(
          "there is no cluster in " + root + "; start one with 'refloat cluster up'");
    }
    return read(layoutFile(), Layout.class);
  }

  void writeLayout(Layout layout) throws IOException {
    write(layoutFile(), layout);
  }

  Optional<MachinePlan> readPlan() {
    return Optional.of(planFile()).filter(Files::exists).map(it -> read(it, MachinePlan.class));
  }

  /** Also makes the nodes' folders, whose names must outlast a power cut as their data does. */
  void writePlan(MachinePlan plan) throws IOException {
    Map<Node, Throwable> failures =
        DiskVisits.failures(
            plan.nodes(),
            node -> {
              if (!Files.isSymbolicLink(data(node))) { // to a disk that need not be mounted yet
                Files.createDirectories(data(node));
              }
              sync(home(node));
            });
    for (Throwable failure : failures.values()) {
      if (!(failure instanceof TimeoutException)) { // that node is named when it is launched
        throw new IOException(failure);
      }
    }
    sync(nodes());
    if (readPlan().equals(Optional.of(plan))) {
      sync(root); // and no more, since the disk may be full
    } else {
      write(planFile(), plan);
    }
    sync(root.resolve(".."));
  }

  /** Keeps other commands from making or starting this cluster, until the result is closed. */
  FileChannel lock() throws IOException {
    var file =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      file.lock();
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private Path planFile() {
    return root.resolve("machine.json");
  }

  private static <T> T read(Path file, Class<T> kind) {
    try {
      return JSON.readValue(file.toFile(), kind);
    } catch (JacksonException e) {
      throw new IllegalStateException(file + " is damaged: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Path file, Record value) throws IOException {
    Path draft = Path.of(file + ".draft");
    JSON.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), value);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(root);
  }

  static void sync(Path path) throws IOException {
    try (var opened = FileChannel.open(path)) {
      opened.force(true);
    }
  }
}
