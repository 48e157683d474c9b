package io.refloat.cli.machine;

import com.google.common.base.Throwables;
import io.refloat.cli.catalog.CatalogLayout;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.PassedOptions;
import io.refloat.cli.frame.StorageOption;
import io.refloat.environment.RackNames;
import io.refloat.fileservice.folder.FolderFormat;
import io.refloat.localcluster.DeployedMachine;
import io.refloat.localcluster.DiskVisits;
import io.refloat.localcluster.MachinePlan;
import io.refloat.localcluster.MachinePlan.Crew;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.ClusterAddress;
import io.refloat.protocol.ClusterBinding;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = {
      "Start this machine's nodes, or those that are dead or paused, and wait until they listen.",
      "Machines may start in any order. Nodes that are running keep the options that they have.",
      "With --dir alone, it uses the options that it was last given."
    },
    footer = {
      "refloat machine up --dir /data/refloat --host a --rack r1 --catalog-member --coordinator"
          + " \\%n    --catalog a:7100,b:7100,c:7100 --tls-dir /etc/refloat/tls",
      "refloat machine up --dir /data/refloat --host d --rack r4 --servers 4 --file-nodes 4"
          + " \\%n    --catalog a:7100,b:7100,c:7100 --coordinators a:7300,b:7300 --insecure",
      "refloat machine up --dir /data/refloat"
    })
final class MachineUpCommand extends MachineSubcommand {
  private static final Set<String> NOT_OF_THE_PLAN = Set.of("--dir", "--json", "--cluster");

  @Spec private CommandSpec command;

  @Option(names = "--host", paramLabel = "HOST", description = "How others reach this machine.")
  private String host = "";

  @Option(names = "--rack", paramLabel = "RACK", description = "The rack that it stands in.")
  private String rack = "";

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone of that rack. Default: none.")
  private String zone = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The address to listen on. Default: all that the machine has.")
  private String listen = "0.0.0.0";

  @Mixin private StorageOption shared;

  @Option(
      names = "--coordinators",
      paramLabel = ClusterAddress.LABEL,
      description =
          "Every coordinator, for the servers and the gateway. Without the cluster's id, the machine keeps to the first cluster that it joins.")
  private List<String> coordinators = List.of();

  @Option(names = "--servers", paramLabel = "N", description = "On ports 7401 and up.")
  private int servers;

  @Option(names = "--file-nodes", paramLabel = "N", description = "On ports 7201 and up.")
  private int fileNodes;

  @Option(names = "--catalog-member", description = "Run a member of the catalog, on port 7100.")
  private boolean catalogMember;

  @Option(names = "--coordinator", description = "Run a coordinator, on port 7300.")
  private boolean coordinator;

  /**
   * Off by default. It gains Cloud Bigtable's clients, and no speed. It is off because it is one
   * more process, which Refloat's own client does not need. Turn it on for programs that use those.
   * See journal/decisions/gateway-atomic-rows.md and journal/decisions/gateway-bounds.md.
   */
  @Option(names = "--gateway", description = "Run a gateway for Bigtable's clients, on port 7500.")
  private boolean gateway;

  @Option(
      names = "--server-heap",
      paramLabel = "SIZE",
      converter = HeapSize.Parser.class,
      description = "Such as 2g or 6500m. Default: a share of the memory, at most 4g.")
  private @Nullable HeapSize serverHeap;

  @Option(
      names = "--file-node-heap",
      paramLabel = "SIZE",
      converter = HeapSize.Parser.class,
      description = "Default: at most 1g.")
  private @Nullable HeapSize fileNodeHeap;

  @Option(
      names = "--catalog-heap",
      paramLabel = "SIZE",
      converter = HeapSize.Parser.class,
      description = "Default: at most 2g.")
  private @Nullable HeapSize catalogHeap;

  @Option(
      names = "--coordinator-heap",
      paramLabel = "SIZE",
      converter = HeapSize.Parser.class,
      description = "Default: at most 4g.")
  private @Nullable HeapSize coordinatorHeap;

  /**
   * Off by default. It gains a cluster across machines with no certificates, and none of the cost
   * of TLS: 0.2 to 0.6 s of a blackout, and about a quarter of the processor time of single writes.
   * It is off because whoever reaches a port can then read or destroy everything. Turn it on only
   * in a network that nobody else can reach. See journal/decisions/security.md.
   */
  @Option(
      names = "--insecure",
      description = "Listen beyond loopback without TLS, so that whoever connects may do anything.")
  private boolean insecure;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Further settings for the nodes; see 'refloat run server --help'.")
  private @Nullable Path config;

  @Mixin private final PassedOptions passed = new PassedOptions();

  @Override
  protected void run() throws Exception {
    boolean asBefore =
        command.commandLine().getParseResult().matchedOptions().stream()
            .allMatch(option -> NOT_OF_THE_PLAN.contains(option.longestName()));
    DeployedMachine machine =
        asBefore ? savedMachine() : DeployedMachine.setUp(dir, plan(), named().id());
    // The nodes inherit this JVM's cache, which it drops without a word if it does not fit.
    if (!System.getProperty("java.vm.info", "").contains("sharing")) {
      output().note("There is no start-up cache that fits; 'refloat prepare' records one.");
    }
    CatalogLayout.weakness(shared.catalog().stream().map(Address::host).toList())
        .ifPresent(warning -> output().note(warning + "."));
    requireNoOtherFormat(machine);
    output().progress("starting " + machine.nodes().size() + " nodes");
    machine.up();
    printNodes(machine);
    ClusterAddress known = machine.cluster();
    if (known.id() != ClusterBinding.UNKNOWN && !known.coordinators().isEmpty()) {
      output().note("Clients connect to " + known);
    }
  }

  private ClusterAddress named() {
    return coordinators.isEmpty()
        ? new ClusterAddress(ClusterBinding.UNKNOWN, List.of())
        : ClusterAddress.parse(String.join(",", coordinators));
  }

  /**
   * Or the nodes that have no folder would start, and stay on among those of the other build. A
   * disk that hangs passes, like one that cannot be read: its node checks again for itself.
   */
  private void requireNoOtherFormat(DeployedMachine machine) {
    DiskVisits.failures(machine.nodes(), it -> FolderFormat.requireNoOtherRecord(machine.data(it)))
        .forEach(
            (node, failure) -> {
              if (!(failure instanceof TimeoutException)) {
                throw new IllegalStateException(
                    Throwables.getRootCause(failure).getMessage(), failure);
              }
              output().note("The disk of " + machine.data(node) + " does not answer.");
            });
  }

  private MachinePlan plan() {
    if (host.isEmpty() || rack.isEmpty() || (shared.catalog().isEmpty() && shared.hdfs() == null)) {
      throw new CommandFailure(
          "give --host, --rack and --catalog (or --storage), or else nothing but --dir");
    }
    var crews = new EnumMap<Role, Crew>(Role.class);
    for (Role role : Role.values()) {
      crews.put(role, crew(role));
    }
    return new MachinePlan(
        host,
        listen,
        RackNames.of(zone, rack),
        shared.catalog(),
        named().coordinators(),
        crews,
        shared.hdfs());
  }

  private Crew crew(Role role) {
    return switch (role) {
      case CATALOG -> crew(role, catalogMember ? 1 : 0, catalogHeap);
      case FILE_NODE -> crew(role, fileNodes, fileNodeHeap);
      case COORDINATOR -> crew(role, coordinator ? 1 : 0, coordinatorHeap);
      case SERVER -> crew(role, servers, serverHeap);
      case GATEWAY -> crew(role, gateway ? 1 : 0, null);
    };
  }

  private Crew crew(Role role, int count, @Nullable HeapSize heap) {
    Long mib = heap == null ? null : heap.mib();
    var arguments = new ArrayList<>(passed.arguments(role));
    givenCredentials().ifPresent(tls -> arguments.add("--tls-dir=" + tls.toAbsolutePath()));
    if (insecure) {
      arguments.add("--insecure");
    }
    if (config != null) {
      arguments.add("--config=" + config.toAbsolutePath());
    }
    return new Crew(count, mib, passed.jvmOptions(role), arguments);
  }
}
