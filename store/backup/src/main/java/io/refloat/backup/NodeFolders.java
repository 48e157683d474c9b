package io.refloat.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Recognizes the folders of nodes by what is in them, since a server is not told those of the other
 * nodes on its machine.
 */
final class NodeFolders {
  /** Every data folder has both. */
  private static final List<String> MARKS = List.of("format", "lock");

  private static final List<String> PLANS = List.of("cluster.json", "machine.json");
  private static final List<String> BESIDE_A_PLAN = List.of("nodes", "logs", "tls");

  private NodeFolders() {}

  /** Refuses a folder, which need not exist yet, if any link leads it into one of them. */
  static void requireOutside(Path folder) throws IOException {
    Path existing = folder;
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    Path real = existing.toRealPath().resolve(existing.relativize(folder));
    for (Path at = real; at != null; at = at.getParent()) {
      if (isOne(at)) {
        throw new BackupException(at + " belongs to the cluster's nodes, so it takes no backups");
      }
    }
  }

  private static boolean isOne(Path folder) {
    return MARKS.stream().allMatch(it -> Files.isRegularFile(folder.resolve(it)))
        || (BESIDE_A_PLAN.stream().anyMatch(folder::endsWith)
            && PLANS.stream().anyMatch(it -> Files.isRegularFile(folder.resolveSibling(it))));
  }
}
