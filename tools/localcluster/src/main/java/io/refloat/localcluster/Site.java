package io.refloat.localcluster;

import io.refloat.protocol.Address;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** All that differs between starting a local cluster's node and one of a deployed machine. */
sealed interface Site {
  List<Address> catalog();

  /** Takes the place of the catalog. */
  Optional<URI> hdfs();

  List<Address> coordinators();

  Address listen(Node node);

  List<String> jvmOptions(Node node);

  /** Further words for {@code refloat run ROLE}. */
  List<String> arguments(Node node);

  /** The variables that a node gets on top of this process's own. */
  Map<String, String> environment();

  /** The {@code refloat} command of the build that runs the node, unless that is this process's. */
  default Optional<Path> launcher(Node node) {
    return Optional.empty();
  }

  /** What runs the node's command, if anything does. */
  default List<String> prefix(Node node) {
    return List.of();
  }

  /** The whole cluster is on this machine. */
  record Local(Layout layout, Tuning tuning) implements Site {
    @Override
    public List<Address> catalog() {
      return layout.catalog();
    }

    @Override
    public Optional<URI> hdfs() {
      return layout.hdfs();
    }

    @Override
    public List<Address> coordinators() {
      return layout.coordinators();
    }

    @Override
    public Address listen(Node node) {
      return node.address();
    }

    @Override
    public List<String> jvmOptions(Node node) {
      return Machine.current().jvmOptions(node.role(), layout.shape(), tuning.jvmOptionsOf(node));
    }

    @Override
    public List<String> arguments(Node node) {
      return tuning.argumentsOf(node);
    }

    @Override
    public Map<String, String> environment() {
      return tuning.environment();
    }

    @Override
    public Optional<Path> launcher(Node node) {
      return tuning.launcherOf(node);
    }

    @Override
    public List<String> prefix(Node node) {
      return CpuAffinity.ofThisProcess().prefix(node, layout);
    }
  }

  /** This machine is one of a cluster's many. */
  record Deployed(MachinePlan plan, ClusterFolder folder) implements Site {
    @Override
    public List<Address> catalog() {
      return plan.catalog();
    }

    @Override
    public Optional<URI> hdfs() {
      return Optional.ofNullable(plan.hdfs());
    }

    @Override
    public List<Address> coordinators() {
      return plan.coordinators();
    }

    @Override
    public Address listen(Node node) {
      return new Address(plan.listen(), node.port());
    }

    @Override
    public List<String> jvmOptions(Node node) {
      return Machine.current().jvmOptions(node.role(), plan, folder.collectorLog(node));
    }

    @Override
    public List<String> arguments(Node node) {
      var words = new ArrayList<>(plan.crew(node.role()).arguments());
      if (node.role() != Role.CATALOG && node.role() != Role.FILE_NODE) {
        words.add(
            "--cluster-id-file=" + folder.clusterId().file()); // those have it with their data
      }
      if (Machine.touchesHeapsLater()) {
        words.add("--touch-heap");
      }
      return words;
    }

    @Override
    public Map<String, String> environment() {
      return Map.of();
    }
  }
}
