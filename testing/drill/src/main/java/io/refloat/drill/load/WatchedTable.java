package io.refloat.drill.load;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.ShardInfo;
import io.refloat.client.TableInfo;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.Window;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ServerStatus;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The record of one table's operations, and of looks at it while none is running. */
final class WatchedTable {
  private static final String MARK_ROW = "80000000-mark";

  private final RefloatClient client;
  private final String name;
  private final boolean takesMarks;
  private final Crew crew;
  private final Ledger ledger;
  private final Queue<TableCall> calls = new ConcurrentLinkedQueue<>();
  private volatile List<ServerStatus> liveServers = List.of();
  private volatile boolean hasQuarantine;

  WatchedTable(RefloatClient client, String name, boolean takesMarks, Crew crew, Ledger ledger) {
    this.client = client;
    this.name = name;
    this.takesMarks = takesMarks;
    this.crew = crew;
    this.ledger = ledger;
  }

  String name() {
    return name;
  }

  List<TableCall> calls() {
    return List.copyOf(calls);
  }

  void record(TableCall.Action action, Ending ending, long invoked) {
    calls.add(new TableCall(name, action, ending, new Window(invoked, ledger.now())));
  }

  /** The servers that were live at the last look. */
  List<String> liveServers() {
    return liveServers.stream().map(ServerStatus::getName).toList();
  }

  /** Looks until it succeeds or patience runs out, which is a violation. */
  Optional<Look> look() throws InterruptedException {
    Optional<Look> look = crew.insist(this::lookOnce);
    if (look.isEmpty()) {
      ledger.violations.add(
          new Violation(Promise.BACK_IN_TIME, "cannot look at table " + name, List.of()));
    }
    return look;
  }

  Look lookOnce() {
    long invoked = ledger.now();
    var families = new TreeMap<String, Integer>();
    var marked = new TreeSet<String>();
    List<TableCall.Shard> shards = List.of();
    Optional<TableInfo> table =
        client.admin().tables().stream().filter(it -> it.name().equals(name)).findFirst();
    if (table.isPresent()) {
      table.get().families().forEach(it -> families.put(it.name(), it.maxVersions()));
      shards = client.admin().shards(name).stream().map(WatchedTable::lineOf).toList();
      if (takesMarks) {
        client.table(name).get(MARK_ROW).stream()
            .flatMap(row -> row.cells().stream())
            .map(Cell::family)
            .forEach(marked::add);
      }
    }
    var look = new Look(shards, families, marked, refreshServers());
    record(look, Ending.COMPLETED, invoked);
    return look;
  }

  /** As {@link Look#undisturbed}. Only a server's death puts a shard in quarantine. */
  private boolean refreshServers() {
    List<ServerStatus> before = liveServers;
    boolean mayHaveBeenEmptied = hasQuarantine;
    ClusterStatus status = client.admin().status();
    hasQuarantine = status.getQuarantinedShards() > 0;
    liveServers =
        status.getServersList().stream()
            .filter(server -> server.getState() == ServerStatus.State.LIVE)
            .toList();
    return !mayHaveBeenEmptied && incarnationsOf(liveServers).equals(incarnationsOf(before));
  }

  private static List<Long> incarnationsOf(List<ServerStatus> servers) {
    return servers.stream().map(ServerStatus::getIncarnation).toList();
  }

  private static TableCall.Shard lineOf(ShardInfo shard) {
    ServerLocation server = shard.server();
    return new TableCall.Shard(
        shard.start().toStringUtf8(),
        shard.end().toStringUtf8(),
        server == null ? "" : server.getName());
  }

  /** Writes a cell in each family that the look found without one. */
  void mark(Look look) {
    if (!takesMarks || look.marked().containsAll(look.families().keySet())) {
      return;
    }
    RowChange change = RowChange.of(MARK_ROW);
    for (String family : look.families().keySet()) {
      change = change.put(family, RowFormat.QUALIFIER, ByteString.EMPTY);
    }
    long invoked = ledger.now();
    Ending ending = Ending.COMPLETED;
    try {
      client.table(name).write(change);
    } catch (RefloatException e) {
      ending = ledger.outcomeOf(e) == Call.Outcome.REFUSED ? Ending.REFUSED : Ending.UNKNOWN;
    }
    record(
        new TableCall.Mark(ImmutableSortedSet.copyOf(look.families().keySet())), ending, invoked);
  }
}
