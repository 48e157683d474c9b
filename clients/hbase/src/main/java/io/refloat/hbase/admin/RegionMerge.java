package io.refloat.hbase.admin;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.admin.Conditions;
import io.refloat.protocol.admin.Operation.Obstacle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.exceptions.MergeRegionException;

/**
 * Merges neighbouring regions, with one operation for each place where two meet. Those get their
 * locks in any order, so they are bound by keys. Only the first, which is ahead of the others, can
 * ask for its shards by their ids, and so decides between admins who ask for the same merge.
 */
final class RegionMerge {
  private final Cluster cluster;
  private final Regions regions;
  private final List<RegionInfo> named;
  private final TableName table;
  private final byte[] start;
  private final byte[] end;

  /** {@code named} has at least two, in their order. */
  RegionMerge(Cluster cluster, Regions regions, List<RegionInfo> named) {
    this.cluster = cluster;
    this.regions = regions;
    this.named = named;
    table = named.get(0).getTable();
    start = named.get(0).getStartKey();
    end = named.get(named.size() - 1).getEndKey();
  }

  Submitted submit() throws IOException {
    Submitted first =
        join(
            1,
            Conditions.newBuilder()
                .addShardIds(named.get(0).getRegionId())
                .addShardIds(named.get(1).getRegionId()));
    List<Submitted> later = new ArrayList<>();
    for (int upper = 2; upper < named.size(); upper++) {
      try {
        later.add(join(upper, Conditions.newBuilder()));
      } catch (MergeRegionException refused) {
        later.add(
            () -> {
              throw refused;
            });
      }
    }
    return () -> {
      first.await();
      awaitLater(later);
    };
  }

  /** One is also refused if a rival's has done its work, which is no failure. */
  private void awaitLater(List<Submitted> later) throws IOException {
    MergeRegionException refusal = null;
    for (Submitted part : later) {
      try {
        part.await();
      } catch (MergeRegionException e) {
        refusal = e;
      }
    }
    if (refusal != null && !isOneRegion()) {
      throw refusal;
    }
  }

  private boolean isOneRegion() throws IOException {
    return regions.of(table).stream()
        .map(HRegionLocation::getRegion)
        .anyMatch(
            it -> Arrays.equals(it.getStartKey(), start) && Arrays.equals(it.getEndKey(), end));
  }

  private Submitted join(int upper, Conditions.Builder conditions) throws IOException {
    conditions
        .getJointBuilder()
        .setAt(Regions.startOf(named.get(upper)))
        .setRangeStart(ByteString.copyFrom(start))
        .setRangeEnd(ByteString.copyFrom(end));
    ByteString lower = Regions.startOf(named.get(upper - 1));
    return cluster
        .on(table)
        .explaining(Obstacle.UNMET_CONDITION, MergeRegionException::new)
        .submit(name -> OperationRequest.mergeShards(name, lower).onlyIf(conditions.build()));
  }
}
