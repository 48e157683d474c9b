package io.refloat.drill.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.MapPage;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapDigestTest {
  private static final ByteString PARENT = pageOf(1, "", "", "a:1");
  private static final ByteString LOWER = pageOf(2, "", "m", "a:1");
  private static final ByteString UPPER = pageOf(3, "m", "", "a:1");
  private static final long SPLIT = MapDigest.of(List.of(LOWER, UPPER));

  @Test
  void theSameMapHasTheSameDigestHoweverItWasReached() {
    assertThat(MapDigest.of(List.of(PARENT, LOWER, UPPER, UPPER))).isEqualTo(SPLIT);
  }

  @Test
  void aMissedPageALateOneOrAWrongAddressChangesTheDigest() {
    assertThat(MapDigest.of(List.of(PARENT, UPPER))).isNotEqualTo(SPLIT);
    assertThat(MapDigest.of(List.of(LOWER, UPPER, PARENT))).isNotEqualTo(SPLIT);
    assertThat(MapDigest.of(List.of(LOWER, pageOf(3, "m", "", "b:1")))).isNotEqualTo(SPLIT);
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
