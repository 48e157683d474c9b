package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.CopyMap;
import io.refloat.storage.CopyMap.HeldRange;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HdfsSidesTest {
  @Test
  void logsAndFilesOfTwoSidesShareNoDataNodeAndSpanEveryRack(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "a2", "b1", "b2", "c1", "c2"), Map.of());
        DFSClient client = hdfs.hadoopClient();
        SharedStorage storage = hdfs.connect()) {
      var holders = new ArrayList<Set<DatanodeInfo>>();
      for (Side side : List.of(Side.FIRST, Side.SECOND)) {
        try (LogWriter log = storage.createLog(new StoragePath(side + "-log"), side);
            FileWriter file = storage.createFile(new StoragePath(side + "-file"), side)) {
          log.append(new byte[1]).join();
          file.write(ByteBuffer.allocate(1));
          file.commit();
          holders.add(holdersUnder(client, "/store", side.name()));
        }
      }

      assertThat(holders.getFirst()).hasSize(3).doesNotContainAnyElementsOf(holders.getLast());
      assertThat(holders.getLast().stream().map(DatanodeInfo::getNetworkLocation).distinct())
          .hasSize(3);
    }
  }

  @Test
  void theMapOfCopiesFollowsALogThatIsPlacedAnewAndTrimmed(@TempDir Path disks) throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "a2", "b1", "c1"), Map.of());
        SharedStorage storage = hdfs.connect()) {
      CopyMap copies = storage.copyMap().orElseThrow();
      var path = new StoragePath("log");
      assertThat(copies.hasMoreNodesThanCopies()).isTrue();
      assertThat(copies.rangesOf(path)).containsExactly(HeldRange.MISSING);
      try (LogWriter log = storage.createLog(path, Side.FIRST)) {
        log.append(new byte[1]).join();
        List<HeldRange> before = copies.rangesOf(path);
        assertThat(before.getLast().isOpen()).isTrue();
        assertThat(before.getLast().nodes()).hasSizeBetween(2, 3);

        // A spare that is worse than the segment in use is passed over, so ask until one is not.
        while (copies.rangesOf(path).getLast().first() == before.getLast().first()) {
          log.placeAnew();
          log.append(new byte[1]).join();
        }
        long first = copies.rangesOf(path).getLast().first();
        log.trim(first);

        assertThat(copies.rangesOf(path).getFirst()).isEqualTo(new HeldRange(0, first, Set.of()));
      }
      storage.fenceLog(path);
      assertThat(copies.rangesOf(path)).noneMatch(HeldRange::isOpen);
    }
  }

  /** Of the files whose paths have {@code word}. */
  private static Set<DatanodeInfo> holdersUnder(DFSClient client, String folder, String word)
      throws IOException {
    var holders = new HashSet<DatanodeInfo>();
    for (HdfsFileStatus entry :
        client.listPaths(folder, HdfsFileStatus.EMPTY_NAME).getPartialListing()) {
      String path = entry.getFullName(folder);
      if (entry.isDirectory()) {
        holders.addAll(holdersUnder(client, path, word));
      } else if (path.contains(word)) {
        for (LocatedBlock block : client.getLocatedBlocks(path, 0).getLocatedBlocks()) {
          holders.addAll(List.of(block.getLocations()));
        }
      }
    }
    return holders;
  }
}
