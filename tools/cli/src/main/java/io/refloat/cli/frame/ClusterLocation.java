package io.refloat.cli.frame;

import io.refloat.localcluster.LocalCluster;
import io.refloat.protocol.ClusterAddress;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.ProcessCredentials;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** What {@code --cluster} names. */
public sealed interface ClusterLocation {
  /** Anything with a slash is a folder, so a folder with an odd name can always be given. */
  Pattern ADDRESSES = Pattern.compile("[^/]*:\\d+\\s*");

  static ClusterLocation parse(String text) {
    if (ADDRESSES.matcher(text).matches()) {
      return new Remote(ClusterAddress.parse(text));
    }
    return new Local(Path.of(text));
  }

  /** Where a client finds the cluster, and which it must be. */
  ClusterAddress address();

  /** The folder, for a command that works only on a local cluster. */
  Path folder();

  /** A local cluster's own credentials for {@code role}; for any other, this process's. */
  default Optional<Path> credentials(AccessRole role) {
    return ProcessCredentials.folder();
  }

  /** Fails at once if it can be seen from here that the cluster is down. */
  default void requireRunning() {}

  /** A cluster on this machine, which need not exist yet. */
  record Local(Path folder) implements ClusterLocation {
    @Override
    public ClusterAddress address() {
      return open().address();
    }

    @Override
    public Optional<Path> credentials(AccessRole role) {
      return LocalCluster.exists(folder)
          ? LocalCluster.credentials(folder, role)
          : ProcessCredentials.folder();
    }

    private LocalCluster open() {
      try {
        return LocalCluster.open(folder);
      } catch (IllegalStateException e) {
        throw new CommandFailure(String.valueOf(e.getMessage()), e, Verdict.UNAVAILABLE);
      }
    }

    @Override
    public void requireRunning() {
      LocalCluster local = open();
      local.refresh();
      if (local.layout().nodes().stream().allMatch(node -> local.process(node).isEmpty())) {
        throw new CommandFailure(
            "the cluster in " + folder + " is down; run 'refloat  cluster up'",
            Verdict.UNAVAILABLE);
      }
    }
  }

  /** A cluster that somebody else started. */
  record Remote(ClusterAddress address) implements ClusterLocation {
    @Override
    public Path folder() {
      throw new CommandFailure("this command needs a local cluster's folder, not addresses");
    }
  }
}
