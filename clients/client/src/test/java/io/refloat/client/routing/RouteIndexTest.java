package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.refloat.client.routing.ShardMap.Displaced;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.UnpackedPage;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.table.TableSchema;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteIndexTest {
  private static final int KEYS = 4_000;

  private final Random random = new Random(1);
  private final RouteIndex index = new RouteIndex();
  private final TreeMap<Integer, ShardRoute> tree = new TreeMap<>();
  private final List<ShardRoute> gone = new ArrayList<>();
  private long lastId;

  @Test
  void itAgreesWithATreeThroughSplitsMergesAndMoves() {
    for (int round = 0; round < 300; round++) {
      var news = new ArrayList<ShardRoute>();
      for (int part = random.nextInt(4); part >= 0; part--) {
        news.addAll(reshape(random.nextInt(KEYS), random.nextInt(10) == 0 ? 1_500 : 10));
      }
      index.put(news, new Displaced());
      moveOne();

      checkLookups();
      assertThat(tree.values()).allMatch(it -> it.equals(index.routeOf(it.shardId)));
      assertThat(tree.values()).noneMatch(ShardRoute::isReplaced);
      assertThat(gone).allMatch(it -> it.isReplaced() && !it.equals(index.routeOf(it.shardId)));
      gone.clear();
    }

    index.abandon(new Displaced());
    assertThat(tree.values()).isNotEmpty().allMatch(ShardRoute::isReplaced);
  }

  @Test
  void aWholeMapTakesUnder600BytesOfAllocationForEachShard() {
    var page = MapPage.newBuilder();
    IntStream.range(0, KEYS).forEach(key -> addTo(page, key + 1L, 1, key, key + 1));
    List<ByteString> pages = List.of(MapPages.packInColumns(page.build()));
    var news = new MapUpdate(TableSchema.getDefaultInstance(), 1, true, pages);
    new ShardMap("loads the classes").update(news, ShardMap.Step::take);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    new ShardMap("t").update(news, ShardMap.Step::take);

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / KEYS).isLessThan(600);
  }

  /** New shards in place of those from about there on, which the tree has at once. */
  private List<ShardRoute> reshape(int from, int longest) {
    int to = Math.min(from + 1 + random.nextInt(longest), KEYS);
    Map<Integer, ShardRoute> overlapped = tree.subMap(from, to);
    gone.addAll(overlapped.values());
    overlapped.clear();
    int widest = random.nextInt(4) == 0 ? longest : 2;
    var made = new ArrayList<ShardRoute>();
    for (int start = from, end; start < to; start = end) {
      end = Math.min(start + 1 + random.nextInt(widest), to);
      made.add(new ShardRoute(1, pageOf(++lastId, 1, start, end), 0, null));
      tree.put(start, made.get(made.size() - 1));
    }
    return made;
  }

  private void moveOne() {
    int start = Objects.requireNonNullElse(tree.floorKey(random.nextInt(KEYS)), tree.firstKey());
    ShardRoute known = Objects.requireNonNull(tree.get(start));
    ShardRoute next = known.movedTo(pageOf(known.shardId, known.epoch + 1, 0, 0), 0, null);
    if (random.nextBoolean()) {
      index.update(known, next, new Displaced());
    } else {
      index.put(List.of(next), new Displaced());
    }
    tree.put(start, next);
    gone.add(known);
  }

  private void checkLookups() {
    for (int i = 0; i < 100; i++) {
      int key = random.nextInt(KEYS);
      int end = key + 1 + random.nextInt(KEYS - key);
      Map.Entry<Integer, ShardRoute> floor = tree.floorEntry(key);
      assertThat(index.atOrBelow(keyOf(key))).isSameAs(floor == null ? null : floor.getValue());
      assertThat(index.startsWithin(keyOf(key), keyOf(end)))
          .isEqualTo(tree.subMap(key, false, end, false).size());
    }
  }

  private static UnpackedPage pageOf(long id, long epoch, int start, int end) {
    var page = MapPage.newBuilder();
    addTo(page, id, epoch, start, end);
    return MapPages.read(MapPages.pack(page.build()));
  }

  private static void addTo(MapPage.Builder page, long id, long epoch, int start, int end) {
    page.addShardsBuilder()
        .setShardId(id)
        .setEpoch(epoch)
        .getRangeBuilder()
        .setStart(ByteString.copyFrom(keyOf(start)))
        .setEnd(ByteString.copyFrom(keyOf(end)));
  }

  private static byte[] keyOf(int key) {
    return key == 0 || key == KEYS ? new byte[0] : Ints.toByteArray(key);
  }
}
