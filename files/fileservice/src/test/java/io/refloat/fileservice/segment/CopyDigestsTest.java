package io.refloat.fileservice.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.InventoryRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopyDigestsTest {
  private static final SegmentId FIRST = new SegmentId(7, 1);
  private static final SegmentId SAME_SLICE = new SegmentId(7, 1 + CopyDigests.SLICES);
  private static final SegmentId OTHER = new SegmentId(7, -2);
  private static final Map<SegmentId, Long> LISTED =
      Map.of(FIRST, 10L, SAME_SLICE, 20L, OTHER, 30L);

  @Test
  void aDiskThatIsAsListedNamesNoCopy() {
    InventoryReply page = pageOf(LISTED);
    assertThat(page.getCopiesList()).isEmpty();
    assertThat(page.getLeftOut())
        .isEqualTo(
            CopyDigests.of(FIRST, 10) + CopyDigests.of(SAME_SLICE, 20) + CopyDigests.of(OTHER, 30));
  }

  @Test
  void aShortOrMissingCopyShowsItsSliceAndNoOther() {
    assertThat(pageOf(Map.of(FIRST, 9L, SAME_SLICE, 20L, OTHER, 30L)).getCopiesList())
        .containsExactlyInAnyOrder(FIRST.withLength(9), SAME_SLICE.withLength(20));
    InventoryReply lacking = pageOf(Map.of(SAME_SLICE, 20L, OTHER, 30L));
    assertThat(lacking.getCopiesList()).containsExactly(SAME_SLICE.withLength(20));
    assertThat(lacking.getLeftOut()).isEqualTo(CopyDigests.of(OTHER, 30));
  }

  @Test
  void aCallerWithoutDigestsIsToldOfAll() {
    var page = InventoryReply.newBuilder();
    CopyDigests.listDiffering(LISTED, InventoryRequest.getDefaultInstance(), page);
    assertThat(page.getCopiesList()).hasSize(3);
  }

  private static InventoryReply pageOf(Map<SegmentId, Long> held) {
    var digests = new long[CopyDigests.SLICES];
    LISTED.forEach((id, length) -> digests[CopyDigests.sliceOf(id)] += CopyDigests.of(id, length));
    var request = InventoryRequest.newBuilder().addAllDigests(Longs.asList(digests)).build();
    var page = InventoryReply.newBuilder();
    CopyDigests.listDiffering(held, request, page);
    return page.build();
  }
}
