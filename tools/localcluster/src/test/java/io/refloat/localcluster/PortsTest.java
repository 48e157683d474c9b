package io.refloat.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortsTest {
  @TempDir Path folder;

  @Test
  void clustersThatStartAtOnceNeverShareAPort() {
    var ports = new Ports(folder.resolve("claims"), 9_000, 9_400);

    List<Integer> given =
        IntStream.range(0, 300).parallel().mapToObj(_ -> ports.claim(folder)).toList();

    assertThat(given).doesNotHaveDuplicates();
  }

  @Test
  void aPortStaysClaimedWhileItsClusterIsDownAndUntilItsFolderIsGone() throws IOException {
    Path first = Files.createDirectory(folder.resolve("first"));
    int port = new Ports(folder.resolve("claims"), 9_400, 9_800).claim(first);
    var onlyThatPort = new Ports(folder.resolve("claims"), port, port + 1);

    assertThatThrownBy(() -> onlyThatPort.claim(folder)).hasMessageContaining("no port");
    Files.delete(first);
    assertThat(onlyThatPort.claim(folder)).isEqualTo(port);
  }

  @Test
  void aPortThatAStrangerListensOnIsPassedOver() throws IOException {
    try (var stranger = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var ports = new Ports(folder, stranger.getLocalPort(), stranger.getLocalPort() + 1);

      assertThatThrownBy(() -> ports.claim(folder)).hasMessageContaining("no port");
    }
  }
}
