package io.refloat.hdfs.names;

import io.refloat.environment.Environment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the DataNode whose hung or slow disk holds up a pipeline, by syncing a byte on each alone.
 * If all are quick, it tries each pair, for a link between two that is cut. Such a DataNode answers
 * calls and sends heartbeats, so nothing else gives it away. Thread-safe.
 */
public final class HungDisks {
  private static final Logger log = LoggerFactory.getLogger(HungDisks.class);

  /** For a pipeline, and then for each disk beyond the time that the quickest takes. */
  public static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration WAIT_FOR_QUICKEST = Duration.ofSeconds(5);
  private static final long BLOCK_BYTES = 1 << 20;

  private final DFSClient client;
  private final Environment environment;
  private final AtomicBoolean comparing = new AtomicBoolean();
  private final Map<List<DatanodeInfo>, CompletableFuture<Void>> probes = new ConcurrentHashMap<>();

  private final Map<DatanodeInfo, Mark> hung = new ConcurrentHashMap<>();
  private final AtomicLong found = new AtomicLong();

  /**
   * @param root the store in which the disk is probed
   * @param route the DataNode alone, or with one to which its link is at fault
   * @param quick well below what it failed to sync in, or a slow disk would come and go
   */
  private record Mark(StoreRoot root, List<DatanodeInfo> route, Duration quick) {}

  private record Trial(List<List<DatanodeInfo>> late, Duration allowed) {}

  HungDisks(DFSClient client, Environment environment) {
    this.client = client;
    this.environment = environment;
  }

  /** Compares the disks of {@code out}, unless the result is cancelled soon. */
  public Environment.Alarm watch(DFSOutputStream out, StoreRoot root) {
    return environment.after(
        PATIENCE,
        () ->
            environment.startDedicated(
                "hdfs-disks", () -> compare(HdfsTree.pipelineOf(out), root)));
  }

  /** Compares the disks of a pipeline that has waited long for a sync. Never blocks. */
  public void suspect(List<DatanodeInfo> pipeline, StoreRoot root) {
    environment.startDedicated("hdfs-disks", () -> compare(pipeline, root));
  }

  /** Grows whenever a disk is found to hang. */
  public long found() {
    return found.get();
  }

  /** Asks nobody. */
  public boolean anyHangs(List<DatanodeInfo> nodes) {
    return nodes.stream().anyMatch(hung::containsKey);
  }

  /** One that is gets another chance, for the sake of later files. */
  boolean isHung(DatanodeInfo node) {
    Mark mark = hung.get(node);
    if (mark != null) {
      var _ = probe(mark.route(), mark.root());
    }
    return mark != null;
  }

  /** Nobody is avoided for its link to a DataNode that is away: no probe could ever clear it. */
  void forgetLinksTo(DatanodeInfo away) {
    hung.entrySet()
        .removeIf(it -> !it.getKey().equals(away) && it.getValue().route().contains(away));
  }

  /**
   * Takes the {@code shunned} back unless the {@code rest} are enough, and says whether it took
   * any.
   */
  boolean stopAvoidingIfTooFew(Set<DatanodeInfo> shunned, List<DatanodeInfo> rest) {
    boolean any =
        hung.entrySet()
            .removeIf(
                it ->
                    shunned.contains(it.getKey())
                        && !it.getValue().root().redundancy().isEnough(rest));
    if (any) {
      log.warn("The DataNodes {} are not enough, so new files no longer avoid slow ones", rest);
    }
    return any;
  }

  private void compare(List<DatanodeInfo> pipeline, StoreRoot root) {
    // A pipeline may be short because it avoids a disk, which may be the better one by now.
    List<DatanodeInfo> nodes =
        pipeline.size() >= 3
            ? pipeline
            : Stream.concat(pipeline.stream(), hung.keySet().stream()).distinct().toList();
    if (nodes.size() < 3 || !comparing.compareAndSet(false, true)) {
      return;
    }
    try {
      Trial disks = tryEach(nodes.stream().map(List::of).toList(), root);
      if (disks.late().size() == 1) {
        mark(disks.late().getFirst().getFirst(), nodes, disks, root);
      } else if (disks.late().isEmpty() && nodes.size() == 3) {
        compareLinks(nodes, root);
      }
    } catch (ExecutionException | TimeoutException e) {
      log.debug("No disk of {} is quick", nodes, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      comparing.set(false);
    }
  }

  /** Keeps the first pair that syncs and is enough. A writer's own DataNode comes first. */
  private void compareLinks(List<DatanodeInfo> nodes, StoreRoot root)
      throws ExecutionException, TimeoutException, InterruptedException {
    List<List<DatanodeInfo>> pairs =
        List.of(
            nodes.subList(0, 2), List.of(nodes.getFirst(), nodes.getLast()), nodes.subList(1, 3));
    Trial links = tryEach(pairs, root);
    if (!links.late().isEmpty()) {
      pairs.stream()
          .filter(pair -> !links.late().contains(pair) && root.redundancy().isEnough(pair))
          .flatMap(pair -> nodes.stream().filter(node -> !pair.contains(node)))
          .findFirst()
          .ifPresent(third -> mark(third, nodes, links, root));
    }
  }

  /** The others have just done better, so any marks of theirs go. */
  private void mark(DatanodeInfo node, List<DatanodeInfo> compared, Trial trial, StoreRoot root) {
    List<DatanodeInfo> route =
        trial.late().stream().filter(it -> it.contains(node)).findFirst().orElseThrow();
    if (hung.putIfAbsent(node, new Mark(root, route, trial.allowed().dividedBy(2))) == null) {
      compared.stream().filter(other -> !other.equals(node)).forEach(hung::remove);
      found.incrementAndGet();
      log.warn(
          "A sync on {} hangs, so new files avoid {}",
          route.stream().map(DatanodeInfo::getHostName).toList(),
          node.getHostName());
    }
  }

  private Trial tryEach(List<List<DatanodeInfo>> routes, StoreRoot root)
      throws ExecutionException, TimeoutException, InterruptedException {
    long start = environment.nanos();
    var syncs = routes.stream().map(route -> probe(route, root)).toArray(CompletableFuture[]::new);
    environment.await(CompletableFuture.anyOf(syncs), WAIT_FOR_QUICKEST);
    Duration allowed = PATIENCE.plus(environment.since(start).multipliedBy(2));
    try {
      environment.await(CompletableFuture.allOf(syncs), allowed);
    } catch (TimeoutException _) {
      // Some are late.
    }
    return new Trial(
        routes.stream().filter(it -> !syncs[routes.indexOf(it)].isDone()).toList(), allowed);
  }

  /** Ends only if a sync succeeds. */
  private CompletableFuture<Void> probe(List<DatanodeInfo> route, StoreRoot root) {
    var synced = new CompletableFuture<Void>();
    CompletableFuture<Void> earlier = probes.putIfAbsent(route, synced);
    if (earlier != null) {
      return earlier;
    }
    environment.startDedicated(
        "hdfs-probe " + route,
        () -> {
          try {
            syncOn(route, root, synced);
          } catch (IOException | RuntimeException e) {
            log.debug("Cannot sync a byte on {}", route, e);
          } finally {
            probes.remove(route);
          }
        });
    return synced;
  }

  private void syncOn(List<DatanodeInfo> route, StoreRoot root, CompletableFuture<Void> synced)
      throws IOException {
    long start = environment.nanos();
    String path = root.stagingPath();
    var flags = EnumSet.of(CreateFlag.CREATE, CreateFlag.SHOULD_REPLICATE);
    InetSocketAddress[] only =
        route.stream()
            .map(node -> InetSocketAddress.createUnresolved(node.getIpAddr(), node.getXferPort()))
            .toArray(InetSocketAddress[]::new);
    short copies = (short) route.size();
    try (DFSOutputStream out =
        client.create(path, null, flags, false, copies, BLOCK_BYTES, null, 512, null, only)) {
      out.write(0);
      out.hsync();
      synced.complete(null);
      Duration taken = environment.since(start);
      // The NameNode may have chosen others.
      if (HdfsTree.pipelineOf(out).containsAll(route)) {
        hung.values().removeIf(it -> it.route().equals(route) && taken.compareTo(it.quick()) < 0);
      }
    } finally {
      client.delete(path, false);
    }
  }
}
