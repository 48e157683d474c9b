package io.refloat.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ShardLocation.State;
import io.refloat.protocol.table.TableSchema;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static final int KEYS = 12_000;

  @Test
  void longNewsIsTakenInStepsAfterEachOfWhichEveryRowHasItsShard() {
    var map = new ShardMap("t");
    var whole = MapPage.newBuilder();
    var splits = MapPage.newBuilder();
    for (int key = 0; key < KEYS; key += 3) {
      add(whole, key, key + 3);
      for (int third = 0; key % 2 == 0 && third < 3; third++) {
        add(splits, key + third, key + third + 1);
      }
    }
    map.update(newsOf(whole, true), ShardMap.Step::take);
    var steps = new AtomicInteger();

    map.update(
        newsOf(splits, false),
        step -> {
          step.take();
          steps.incrementAndGet();
          for (int key = 0; key < KEYS; key++) {
            assertThat(map.routeFor(keyOf(key).toByteArray())).isNotNull();
          }
        });

    assertThat(steps).hasValueGreaterThan(10);
    assertThat(map.routeFor("11990".getBytes(UTF_8)))
        .extracting(it -> it.shardId)
        .isEqualTo(11991L);
  }

  @Test
  void aHintOfAnHeirOutlastsOlderNewsAndUndoesNoNewer() {
    var map = new ShardMap("t");
    var whole = MapPage.newBuilder();
    add(whole, 0, KEYS);
    map.update(newsOf(whole, true), ShardMap.Step::take);

    map.update(byId(1, 7, State.OPENING, 7), ShardMap.Step::take);
    map.update(byId(1, 0, State.RECOVERING, 0), ShardMap.Step::take);
    map.update(newsOf(whole, false), ShardMap.Step::take);
    assertThat(map.routeFor(new byte[1])).extracting(it -> it.epoch).isEqualTo(7L);

    map.update(byId(1, 7, State.RECOVERING, 0), ShardMap.Step::take);
    map.update(byId(1, 7, State.OPENING, 7), ShardMap.Step::take);
    assertThat(map.routeFor(new byte[1])).extracting(it -> it.state).isEqualTo(State.RECOVERING);
  }

  @Test
  void newsOfAnUnknownShardCallsForTheWholeMapButAHintDoesNot() {
    var map = new ShardMap("t");
    var whole = MapPage.newBuilder();
    add(whole, 0, KEYS);
    map.update(newsOf(whole, true), ShardMap.Step::take);

    map.update(byId(99, 7, State.OPENING, 7), ShardMap.Step::take);
    assertThat(map.whatIsKnown().getKnownVersion()).isPositive();
    map.update(byId(99, 7, State.OPEN, 0), ShardMap.Step::take);
    assertThat(map.whatIsKnown().getKnownVersion()).isZero();
  }

  private static MapUpdate byId(long shard, long epoch, State state, long hintNumber) {
    var page = MapPage.newBuilder().setById(true);
    page.addShardsBuilder().setShardId(shard).setEpoch(epoch).setState(state);
    return new MapUpdate(
        TableSchema.getDefaultInstance(),
        2,
        false,
        List.of(MapPages.packInColumns(page.build())),
        hintNumber);
  }

  private static void add(MapPage.Builder page, int start, int end) {
    page.addShardsBuilder()
        .setShardId(start + 1L)
        .getRangeBuilder()
        .setStart(start == 0 ? ByteString.EMPTY : keyOf(start))
        .setEnd(end == KEYS ? ByteString.EMPTY : keyOf(end));
  }

  private static ByteString keyOf(int key) {
    return ByteString.copyFromUtf8("%05d".formatted(key));
  }

  private static MapUpdate newsOf(MapPage.Builder page, boolean whole) {
    return new MapUpdate(
        TableSchema.getDefaultInstance(), 1, whole, List.of(MapPages.pack(page.build())));
  }
}
