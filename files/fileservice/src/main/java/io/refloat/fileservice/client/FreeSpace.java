package io.refloat.fileservice.client;

import static io.refloat.fileservice.client.CopyPlacement.COPIES;
import static io.refloat.fileservice.client.CopyPlacement.MIN_COPIES;
import static org.slf4j.event.Level.INFO;
import static org.slf4j.event.Level.WARN;

import io.refloat.environment.Environment;
import io.refloat.fileservice.copysets.Spread;
import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How full the file service is as a whole. A node's reserve is touched only when too few nodes have
 * anything better, so a few full nodes stop nothing, and keep their reserves for when all are.
 * Thread-safe.
 */
final class FreeSpace {
  private static final Logger log = LoggerFactory.getLogger(FreeSpace.class);

  /** The last few nodes could not take all of a large cluster's writes. */
  private static final int LEAST_SHARE = 4;

  private static final int NAMES_SHOWN = 5;

  private final Environment environment;
  private final Duration catalogsDelay;
  private final Map<String, Long> saidFullAtNanos = new ConcurrentHashMap<>();
  private NodeView view = NodeView.NONE;
  private boolean hasAssessed;
  private volatile StorageSpace space = StorageSpace.AMPLE;
  private volatile Level worstUsed = Level.AVAILABLE;
  private volatile boolean lendsReserves;

  /** What a node says to a writer stands for {@code catalogsDelay}, and then the catalog knows. */
  FreeSpace(Environment environment, Duration catalogsDelay) {
    this.environment = environment;
    this.catalogsDelay = catalogsDelay;
  }

  StorageSpace space() {
    return space;
  }

  boolean takesCopies(FileNodeInfo node) {
    return node.isWorking() && levelOf(node).compareTo(worstUsed) <= 0;
  }

  /** Whether it may have a log's last copy, if no better node can. */
  boolean takesLastCopy(FileNodeInfo node) {
    return node.isWorking() && lendsReserves;
  }

  /** Whether a node has filled up since it was chosen as {@code then}, and is now passed over. */
  boolean hasFilledUp(FileNodeInfo then, FileNodeInfo now) {
    return !takesCopies(now) && levelOf(now).compareTo(then.space().level()) > 0;
  }

  boolean isFull(FileNodeInfo node) {
    return levelOf(node) != Level.AVAILABLE;
  }

  /** The node has said so in answer to an append. */
  void heardFull(String node) {
    if (saidFullAtNanos.put(node, environment.nanos()) == null) {
      assess();
    }
  }

  synchronized void update(NodeView latest) {
    view = latest;
    saidFullAtNanos.values().removeIf(at -> environment.since(at).compareTo(catalogsDelay) > 0);
    assess();
  }

  private synchronized void assess() {
    List<FileNodeInfo> working =
        view.byName().values().stream().filter(FileNodeInfo::isWorking).toList();
    Level level = levelAmong(working);
    if (level != space.level() && hasAssessed) {
      log.atLevel(level == Level.AVAILABLE ? INFO : WARN).log("Shared storage is now {}", level);
    }
    hasAssessed = true;
    List<FileNodeInfo> all = view.byName().values().stream().filter(it -> !it.retired()).toList();
    long unflushed = unflushedBytes(working);
    boolean isForWantOfNodes =
        levelAmong(all).compareTo(level) < 0
            || (unflushed != Long.MAX_VALUE && unflushedBytes(all) == Long.MAX_VALUE);
    boolean mayBeRepairing = all.size() > Math.max(working.size(), COPIES);
    space =
        new StorageSpace(
            level,
            unflushed,
            describe(working),
            isForWantOfNodes,
            isForWantOfNodes || mayBeRepairing);
    // Not if every segment would need it, which would pour new data into one node's reserve.
    lendsReserves = space.isFull() || working.size() > COPIES;
    // A log cannot wait until a silent node is given up. Refusing writes can, and should.
    Level heard =
        levelAmong(working.stream().filter(it -> !view.overdue().contains(it.name())).toList());
    worstUsed = heard.compareTo(level) > 0 ? heard : level;
  }

  /** The best level such that the nodes that are no worse can do the work of all. */
  private Level levelAmong(List<FileNodeInfo> nodes) {
    Spread whole = spreadOf(nodes);
    // One full node of three is borne as a dead one would be. Otherwise data gets all its copies.
    int copies = nodes.size() > COPIES ? COPIES : Math.min(MIN_COPIES, nodes.size());
    var least = new Spread(copies, Math.min(2, whole.racks()), Math.min(2, whole.zones()));
    for (Level level : List.of(Level.AVAILABLE, Level.FULL)) {
      List<FileNodeInfo> good =
          nodes.stream().filter(it -> levelOf(it).compareTo(level) <= 0).toList();
      if (!spreadOf(good).isBelow(least) && good.size() * LEAST_SHARE >= nodes.size()) {
        return level;
      }
    }
    return Level.EXHAUSTED;
  }

  /** What the median node says. */
  private static long unflushedBytes(List<FileNodeInfo> nodes) {
    return nodes.stream()
        .mapToLong(node -> node.space().unflushedBytes())
        .sorted()
        .skip(nodes.size() / 2)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private String describe(List<FileNodeInfo> nodes) {
    List<String> full =
        nodes.stream().filter(this::isFull).map(FileNodeInfo::name).sorted().toList();
    if (full.isEmpty()) {
      return "";
    }
    return "%d of %d file nodes are full (%s%s)"
        .formatted(
            full.size(),
            nodes.size(),
            String.join(", ", full.subList(0, Math.min(full.size(), NAMES_SHOWN))),
            full.size() > NAMES_SHOWN ? " and more" : "");
  }

  private Level levelOf(FileNodeInfo node) {
    Level listed = node.space().level();
    return listed == Level.AVAILABLE && saidFullAtNanos.containsKey(node.name())
        ? Level.FULL
        : listed;
  }

  private Spread spreadOf(Collection<FileNodeInfo> nodes) {
    return view.topology().sureSpreadOf(nodes.stream().map(FileNodeInfo::rack).toList());
  }
}
