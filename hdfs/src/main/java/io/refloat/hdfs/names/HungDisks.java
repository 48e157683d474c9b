package io.refloat.hdfs.names;

import io.refloat.environment.Environment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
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
 * Such a DataNode answers calls and sends heartbeats, so nothing else gives it away. Thread-safe.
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
  private final Map<DatanodeInfo, CompletableFuture<Void>> probes = new ConcurrentHashMap<>();

  private final Map<DatanodeInfo, Mark> hung = new ConcurrentHashMap<>();
  private final AtomicLong found = new AtomicLong();

  /**
   * @param root the store in which the disk is probed
   * @param quick well below what it failed to sync in, or a slow disk would come and go
   */
  private record Mark(StoreRoot root, Duration quick) {}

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
      var _ = probe(node, mark.root());
    }
    return mark != null;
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
      long start = environment.nanos();
      var syncs = nodes.stream().map(node -> probe(node, root)).toArray(CompletableFuture[]::new);
      environment.await(CompletableFuture.anyOf(syncs), WAIT_FOR_QUICKEST);
      Duration allowed = PATIENCE.plus(environment.since(start).multipliedBy(2));
      environment.sleep(allowed);
      List<DatanodeInfo> late =
          nodes.stream().filter(node -> !syncs[nodes.indexOf(node)].isDone()).toList();
      if (late.size() == 1
          && hung.putIfAbsent(late.getFirst(), new Mark(root, allowed.dividedBy(2))) == null) {
        nodes.stream().filter(node -> !late.contains(node)).forEach(hung::remove);
        found.incrementAndGet();
        log.warn("The disk of {} hangs, so new files avoid it", late.getFirst().getHostName());
      }
    } catch (ExecutionException | TimeoutException e) {
      log.debug("No disk of {} is quick", nodes, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      comparing.set(false);
    }
  }

  /** Ends only if a sync succeeds. */
  private CompletableFuture<Void> probe(DatanodeInfo node, StoreRoot root) {
    var synced = new CompletableFuture<Void>();
    CompletableFuture<Void> earlier = probes.putIfAbsent(node, synced);
    if (earlier != null) {
      return earlier;
    }
    environment.startDedicated(
        "hdfs-probe " + node,
        () -> {
          try {
            syncOn(node, root, synced);
          } catch (IOException | RuntimeException e) {
            log.debug("Cannot sync a byte on {}", node, e);
          } finally {
            probes.remove(node);
          }
        });
    return synced;
  }

  private void syncOn(DatanodeInfo node, StoreRoot root, CompletableFuture<Void> synced)
      throws IOException {
    long start = environment.nanos();
    String path = root.stagingPath();
    var flags = EnumSet.of(CreateFlag.CREATE, CreateFlag.SHOULD_REPLICATE);
    InetSocketAddress[] only = {
      InetSocketAddress.createUnresolved(node.getIpAddr(), node.getXferPort())
    };
    try (DFSOutputStream out =
        client.create(path, null, flags, false, (short) 1, BLOCK_BYTES, null, 512, null, only)) {
      out.write(0);
      out.hsync();
      synced.complete(null);
      Duration taken = environment.since(start);
      // The NameNode may have chosen another.
      if (HdfsTree.pipelineOf(out).contains(node)) {
        hung.computeIfPresent(node, (_, mark) -> taken.compareTo(mark.quick()) < 0 ? null : mark);
      }
    } finally {
      client.delete(path, false);
    }
  }
}
