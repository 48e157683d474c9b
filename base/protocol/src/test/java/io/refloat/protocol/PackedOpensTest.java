package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.control.PackedOpen;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.SortedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedOpensTest {
  private final PackedOpen.Builder open = PackedOpen.newBuilder().setEpoch(70);

  @ParameterizedTest
  @ValueSource(strings = {"sorted/70/1", "sorted/0/0", "sorted/9/999999999999999999"})
  void aFileComesBackAsItWas(String path) {
    assertThat(PackedOpens.addFile(open, path, 1L << 40)).isTrue();

    SortedFile file = unpacked().getOpen().getFiles(0);
    assertThat(file.getPath()).isEqualTo(path);
    assertThat(file.getBytes()).isEqualTo(1L << 40);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sorted/71/1",
        "sorted/07/1",
        "sorted/7/01",
        "sorted/7/",
        "sorted//1",
        "sorted/7/1/2",
        "sorted/7/+1",
        "sorted/7/9999999999999999999",
        "staged/7/1",
        "f"
      })
  void oneThatWouldNotIsLeftOut(String path) {
    assertThat(PackedOpens.addFile(open, path, 1)).isFalse();
    assertThat(open.getFilesList()).isEmpty();
  }

  @Test
  void halfAFileIsRefused() {
    open.addFiles(0);
    assertThatThrownBy(this::unpacked).isInstanceOf(IllegalArgumentException.class);
  }

  private ShardCommand unpacked() {
    return PackedOpens.unpack(ShardCommand.newBuilder().setPackedOpen(open).build());
  }
}
