package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.notFound;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.SampleRowKeysRequest;
import com.google.bigtable.v2.SampleRowKeysResponse;
import io.refloat.client.Admin;
import io.refloat.client.MissingFamilyException;
import io.refloat.client.RefloatClient;
import io.refloat.client.ShardInfo;
import io.refloat.client.Table;
import io.refloat.gateway.calls.CallMemory.Reservation;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.calls.ResourceNames;
import io.refloat.gateway.filter.CompiledFilter;
import io.refloat.protocol.admin.ShardSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** ReadRows and SampleRowKeys. */
public final class ReadHandlers {
  private static final long HEAP_PER_SAMPLE = 128;

  private final RefloatClient client;
  private final ResourceNames names;

  /** The size of a table's map is known only once it is here, so one is fetched at a time. */
  private final Lock sampling = new ReentrantLock(true);

  public ReadHandlers(RefloatClient client, ResourceNames names) {

    this.client = client;
    this.names = names;
  }

  public void readRows(ReadRowsRequest request, GatewayCall call, Consumer<ReadRowsResponse> out) {
    // That also ends its scans, which may otherwise pass the whole table in search of one row.
    Table table =
        call.pinAcrossAttempts(
                client
                    .onBehalfOf(call.caller())
                    .table(names.table(request.getTableName(), request.getAppProfileId())))
            .awaited()
            .abandoningWritesWhen(call.end());
    switch (request.getRequestStatsView()) {
      case REQUEST_STATS_VIEW_UNSPECIFIED, REQUEST_STATS_NONE -> {}
      case REQUEST_STATS_FULL, UNRECOGNIZED ->
          throw unimplemented("the request_stats_view " + request.getRequestStatsView());
    }
    if (request.getRowsLimit() < 0) {
      throw invalid("rows_limit cannot be negative");
    }
    long limit = request.getRowsLimit() == 0 ? Long.MAX_VALUE : request.getRowsLimit();
    try (var meter = new CallFilterMeter(call)) {
      var filter = new CompiledFilter(request.getFilter(), meter);
      table.needOnly(filter::needs);
      List<RowSpan> spans = RowSpan.allOf(request.getRows());
      new RowStream(table, spans, request.getReversed(), filter, limit, call, new ChunkWriter(out))
          .run();
    } catch (MissingFamilyException e) {
      throw notFound(e);
    }
  }

  /** The end of each shard, which for the last is the empty key, and the bytes before it. */
  public void sampleRowKeys(
      SampleRowKeysRequest request, GatewayCall call, Consumer<SampleRowKeysResponse> out) {
    String table = names.table(request.getTableName(), request.getAppProfileId());
    try (Reservation held = call.reserve()) {
      List<SampleRowKeysResponse> samples;
      sampling.lock();
      try {
        call.checkAlive();
        samples = samplesOf(table, client.onBehalfOf(call.caller()).admin());
        held.add(samples.stream().mapToLong(it -> HEAP_PER_SAMPLE + it.getSerializedSize()).sum());
      } finally {
        sampling.unlock();
      }
      samples.forEach(out);
    }
  }

  private static List<SampleRowKeysResponse> samplesOf(String table, Admin admin) {
    var bytesOfShard = new HashMap<Long, Long>();
    for (ShardSize size : admin.shardSizes(table)) {
      bytesOfShard.put(size.getShardId(), size.getStoredBytes() + size.getUnflushedBytes());
    }
    var samples = new ArrayList<SampleRowKeysResponse>();
    long offset = 0;
    for (ShardInfo shard : admin.shards(table)) {
      // Those who divide work by these expect them to rise.
      offset += Math.max(bytesOfShard.getOrDefault(shard.id(), 0L), 1);
      samples.add(
          SampleRowKeysResponse.newBuilder().setRowKey(shard.end()).setOffsetBytes(offset).build());
    }
    return samples;
  }
}
