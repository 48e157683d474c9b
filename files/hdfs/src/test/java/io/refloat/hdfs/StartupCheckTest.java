package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivilegedAction;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server or coordinator that can write no log serves nothing. */
class StartupCheckTest {
  private static final List<String> DATA_NODES = List.of("a1", "b1", "c1");
  private static final StoragePath LOG = new StoragePath("log");
  private static TestHdfs hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path disks) throws IOException {
    hdfs = new TestHdfs(disks, DATA_NODES, Map.of());
  }

  @AfterAll
  static void stopHdfs() {
    hdfs.close();
  }

  /** Tokens rule out one way of stopping a writer, and the DataNodes' list of callers the other. */
  @Test
  void noLogIsWrittenWhereNoneCouldBeFenced(@TempDir Path disks) throws IOException {
    assertRefusedWhereOnlyDataNodesMayCallEachOther(disks, true);
  }

  @Test
  void norWhereNoneCouldOnceItsDataNodesHadRestarted(@TempDir Path disks) throws IOException {
    assertRefusedWhereOnlyDataNodesMayCallEachOther(disks, false);
  }

  private static void assertRefusedWhereOnlyDataNodesMayCallEachOther(Path disks, boolean tokens)
      throws IOException {
    var settings =
        Map.of(
            "hadoop.security.authorization", "true",
            "security.inter.datanode.protocol.acl", "datanode",
            "dfs.block.access.token.enable", String.valueOf(tokens));
    try (var secured = new TestHdfs(disks, DATA_NODES, settings, settings);
        SharedStorage storage = secured.connect()) {
      assertRefused(storage, "a scratch log cannot be fenced");
    }
  }

  @Test
  void norByAUserWhoIsNotToldOfFullDisks() throws IOException {
    try (DFSClient client = hdfs.hadoopClient()) {
      client.mkdirs("/open", null, true);
      client.setPermission("/open", FsPermission.getDirDefault());
    }
    PrivilegedAction<SharedStorage> connect = () -> hdfs.connect("/open/store");
    try (SharedStorage storage = UserGroupInformation.createRemoteUser("plain").doAs(connect)) {
      assertRefused(storage, "only HDFS's superuser");
    }
  }

  @Test
  void norUnderAQuotaUntilThatIsCleared() throws IOException {
    try (DFSClient client = hdfs.hadoopClient();
        SharedStorage storage = hdfs.connect("/team/store")) {
      client.mkdirs("/team/store", null, true);
      client.getNamenode().setQuota("/team", HdfsConstants.QUOTA_DONT_SET, 1L << 40, null);
      assertRefused(storage, "/team has a quota");

      client
          .getNamenode()
          .setQuota("/team", HdfsConstants.QUOTA_DONT_SET, HdfsConstants.QUOTA_RESET, null);
      client.getNamenode().setQuota("/team/store", 1_000_000, HdfsConstants.QUOTA_DONT_SET, null);
      assertRefused(storage, "/team/store has a quota");

      client
          .getNamenode()
          .setQuota("/team/store", HdfsConstants.QUOTA_RESET, HdfsConstants.QUOTA_DONT_SET, null);
      try (LogWriter writer = storage.createLog(LOG)) {
        assertThat(writer.append(new byte[1]).join()).isZero();
      }
      assertThat(storage.list("", "", 10)).containsExactly(LOG);
    }
  }

  private static void assertRefused(SharedStorage storage, String why) {
    assertThatThrownBy(() -> storage.createLog(LOG).append(new byte[1]).join())
        .hasMessageContaining(why);
  }
}
