package io.refloat.hbase.admin;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.hbase.call.ClusterLink;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A table's regions, as a locator once fetched them.
 *
 * <p>To plan a job, {@code TableInputFormat} lists the regions, asks each of their servers for
 * sizes, and then looks each range's region up. One that it finds no size for is taken for empty,
 * and Spark skips it. So all three answers come from one listing. An outdated region does no harm
 * there, since a scan follows the shards.
 */
final class RegionListing {
  /** A planner asks for sizes at once. Whoever asks later wants to know the present ones. */
  private static final Duration OFFERED_FOR = Duration.ofSeconds(30);

  /** The sizes are asked of an admin, and all that links it to the locator is the thread. */
  private static final ThreadLocal<WeakReference<RegionListing>> LAST = new ThreadLocal<>();

  private final ClusterLink link;
  private final TableName table;
  private final long clearings;
  private final NavigableMap<byte[], HRegionLocation> byStart =
      new TreeMap<>(Bytes.BYTES_COMPARATOR);
  private final Deadline offerEnds = Deadline.after(Environment.system(), OFFERED_FOR);
  private final Set<ServerName> measured = ConcurrentHashMap.newKeySet();
  private final Set<byte[]> planned = new ConcurrentSkipListSet<>(Bytes.BYTES_COMPARATOR);

  RegionListing(ClusterLink link, TableName table, List<HRegionLocation> regions) {
    this.link = link;
    this.table = table;
    clearings = link.clearingsOfLocations();
    regions.forEach(it -> byStart.put(it.getRegion().getStartKey(), it));
  }

  /** The listing that this thread has just been given, once for each server. */
  static Optional<RegionListing> toMeasure(ClusterLink link, TableName table, ServerName server) {
    return Optional.ofNullable(LAST.get())
        .map(WeakReference::get)
        .filter(it -> it.link.equals(link) && it.table.equals(table))
        .filter(it -> it.isRecent() && it.measured.add(server));
  }

  void offerForMeasuring() {
    LAST.set(new WeakReference<>(this));
  }

  /** Whether a job's ranges are still to be drawn from it. */
  boolean awaitsPlan() {
    return !measured.isEmpty() && planned.isEmpty();
  }

  boolean isRecent() {
    return !offerEnds.hasPassed();
  }

  void plan(List<byte[]> starts) {
    planned.addAll(starts);
  }

  boolean beginsPlannedRange(byte[] row) {
    return planned.contains(row);
  }

  boolean isCleared() {
    return link.clearingsOfLocations() != clearings;
  }

  List<HRegionLocation> regions() {
    return List.copyOf(byStart.values());
  }

  List<HRegionLocation> regionsOn(ServerName server) {
    return byStart.values().stream().filter(it -> server.equals(it.getServerName())).toList();
  }

  HRegionLocation regionOf(byte[] row) {
    return Objects.requireNonNull(byStart.floorEntry(row)).getValue();
  }

  boolean isOnline() {
    return byStart.values().stream().allMatch(it -> it.getServerName() != null);
  }

  /** Its offline regions get the servers that have their first rows in a later listing. */
  RegionListing withServersOf(RegionListing later) {
    return new RegionListing(
        link,
        table,
        regions().stream()
            .map(
                it ->
                    it.getServerName() != null
                        ? it
                        : new HRegionLocation(
                            it.getRegion(),
                            later.regionOf(it.getRegion().getStartKey()).getServerName()))
            .toList());
  }
}
