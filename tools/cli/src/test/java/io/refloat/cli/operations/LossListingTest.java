package io.refloat.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LossListingTest {
  private static final List<LossListing.File> ONE =
      List.of(new LossListing.File("sorted/1/1", "sorted_file", 1, List.of(), false));

  @Test
  void aListThatWasCutShortSaysSo() {
    assertThat(new LossListing(3, ONE, List.of()).text(9)).contains("Only 1 of the 3");
    assertThat(new LossListing(1, ONE, List.of()).text(9)).doesNotContain("Only");
  }
}
