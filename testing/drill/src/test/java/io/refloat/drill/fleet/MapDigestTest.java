package io.refloat.drill.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.MapPage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MapDigestTest {
  private static final ByteString PARENT = pageOf(1, "", "", "a:1");
  private static final ByteString LOWER = pageOf(2, "", "m", "a:1");
  private static final ByteString UPPER = pageOf(3, "m", "", "a:1");
  private static final long SPLIT = digestOf(LOWER, UPPER);

  @Test
  void theSameMapHasTheSameDigestHoweverItWasReached() {
    assertThat(digestOf(PARENT, LOWER, UPPER, UPPER)).isEqualTo(SPLIT);
  }

  @Test
  void aMissedPageALateOneOrAWrongAddressChangesTheDigest() {
    assertThat(digestOf(PARENT, UPPER)).isNotEqualTo(SPLIT);
    assertThat(digestOf(LOWER, UPPER, PARENT)).isNotEqualTo(SPLIT);
    assertThat(digestOf(LOWER, pageOf(3, "m", "", "b:1"))).isNotEqualTo(SPLIT);
  }

  @Test
  void onlyAHintExcusesAnOlderEpochAfterANewer() {
    ByteString older = atEpoch(1);
    ByteString newer = atEpoch(2);

    assertThat(digestOf(newer, older)).isNotEqualTo(digestOf(newer));
    assertThat(MapDigest.of(List.of(newer, older), Set.of(newer))).isEqualTo(digestOf(newer));
    assertThat(MapDigest.of(List.of(newer, older), Set.of(older))).isEqualTo(digestOf(newer));
  }

  private static long digestOf(ByteString... pages) {
    return MapDigest.of(List.of(pages), Set.of());
  }

  private static ByteString atEpoch(long epoch) {
    MapPage.Builder page = MapPages.unpack(PARENT).toBuilder();
    page.getShardsBuilder(0).setEpoch(epoch);
    return MapPages.pack(page.build());
  }

  private static ByteString pageOf(long shard, String start, String end, String address) {
    var page = MapPage.newBuilder();
    page.addServersBuilder().setIncarnation(1).setAddress(address);
    page.addShardsBuilder()
        .setShardId(shard)
        .setIncarnation(1)
        .getRangeBuilder()
        .setStart(ByteString.copyFromUtf8(start))
        .setEnd(ByteString.copyFromUtf8(end));
    return MapPages.pack(page.build());
  }
}
