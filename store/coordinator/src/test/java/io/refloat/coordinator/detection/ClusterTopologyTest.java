package io.refloat.coordinator.detection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.protocol.Address;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterTopologyTest {
  @Test
  void aCatalogMemberIsWatchedOnlyIfItsHostTellsItsRack() {
    List<String> members = List.of("a:9", "shared:9", "alone:9");
    List<StorageNode> fileNodes =
        List.of(fileNode("a:1", "r1"), fileNode("shared:1", "r2"), fileNode("shared:2", "r3"));
    SharedStorage storage =
        Reflection.newProxy(
            SharedStorage.class,
            (_, method, _) -> method.getName().equals("addresses") ? members : fileNodes);

    assertThat(new ClusterTopology(storage, List::of).all())
        .filteredOn(it -> !it.isFileNode())
        .containsExactly(new WatchedNode(new Address("a", 9), "r1", false));
  }

  private static StorageNode fileNode(String address, String rack) {
    return new StorageNode(address, StorageNode.FILE_NODE, address, rack);
  }
}
