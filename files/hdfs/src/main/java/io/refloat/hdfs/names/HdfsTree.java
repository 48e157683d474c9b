package io.refloat.hdfs.names;

import io.refloat.environment.Environment;
import io.refloat.storage.Side;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Options.ChecksumOpt;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.DataChecksum;
import org.jspecify.annotations.Nullable;

/**
 * The NameNode's calls, with the outcomes that callers expect as results. Thread-safe.
 *
 * @param fileClient writes files, with {@link LivePipelines}
 * @param segmentClient writes the segments of logs, with {@link FixedPipelines} too
 */
public record HdfsTree(
    DFSClient client,
    DFSClient fileClient,
    DFSClient segmentClient,
    HungDisks disks,
    PlacementChoice choice,
    Configuration configuration)
    implements Closeable {
  /** The bytes under one of HDFS's checksums. */
  public static final int CHUNK_BYTES = 512;

  private static final int BUFFER_BYTES = 64 << 10;

  /** How a rename ended. It never replaces anything. */
  public enum Renamed {
    DONE,
    /** The source does not exist, or the target's directory. */
    MISSING,
    TAKEN
  }

  public static HdfsTree of(DFSClient client, Configuration configuration, Environment environment)
      throws IOException {
    var disks = new HungDisks(client, environment);
    var choice = new PlacementChoice(client);
    DFSClient files = LivePipelines.clientBeside(client, disks, choice, configuration, environment);
    return new HdfsTree(
        client,
        files,
        FixedPipelines.clientBeside(files, configuration),
        disks,
        choice,
        configuration);
  }

  /** A path that follows a file or directory through renames, and never leads to another. */
  public static String pathOf(long inode) {
    return "/.reserved/.inodes/" + inode;
  }

  public Optional<HdfsFileStatus> stat(String path) throws IOException {
    return unlessAbsent(() -> client.getFileInfo(path));
  }

  /** All of a directory, in order. Up to a page (a thousand entries) is seen at one instant. */
  public Optional<List<HdfsFileStatus>> list(String directory) throws IOException {
    var entries = new ArrayList<HdfsFileStatus>();
    for (byte[] after = HdfsFileStatus.EMPTY_NAME; ; ) {
      DirectoryListing page = page(directory, after).orElse(null);
      if (page == null) {
        return Optional.empty();
      }
      entries.addAll(List.of(page.getPartialListing()));
      if (!page.hasMore()) {
        return Optional.of(entries);
      }
      after = page.getLastName();
    }
  }

  Optional<DirectoryListing> page(String directory, byte[] after) throws IOException {
    return unlessAbsent(() -> client.listPaths(directory, after));
  }

  public Renamed rename(String from, String to) throws IOException {
    try {
      return succeeds(() -> client.rename(from, to, Rename.NONE)) ? Renamed.DONE : Renamed.MISSING;
    } catch (FileAlreadyExistsException e) {
      return Renamed.TAKEN;
    } catch (RemoteException e) {
      // The NameNode has no particular answer for a file in a directory's way, or the reverse.
      if (stat(to).isPresent() && stat(from).isPresent()) {
        return Renamed.TAKEN;
      }
      throw e;
    }
  }

  /** Deletes a file or a whole directory, and says whether it was there. */
  public boolean delete(String path) throws IOException {
    return unlessAbsent(() -> client.delete(path, true)).orElse(false);
  }

  /** Makes a directory, whose parent must exist. */
  public void mkdir(String path) throws IOException {
    client.mkdirs(path, null, false);
  }

  /**
   * Makes all that this client has seen durable, and says whether {@code path} still exists. The
   * NameNode shows a change to readers before its edit log has been synced, and so may forget it.
   * It answers a change of our own only when that, and so all before it, is synced.
   */
  public boolean syncEditLog(String path) throws IOException {
    return succeeds(() -> client.setTimes(path, System.currentTimeMillis(), -1));
  }

  /** A new file that goes on with other DataNodes when one fails. */
  public DFSOutputStream create(String path, long blockBytes, Side side) throws IOException {
    return create(fileClient, path, blockBytes, side);
  }

  /** A new file that fails for good when one of its DataNodes does. */
  public DFSOutputStream createSegment(String path, long blockBytes, Side side) throws IOException {
    return create(segmentClient, path, blockBytes, side);
  }

  /** It is replicated, as erasure coding ignores syncs, and synced at its close. */
  private DFSOutputStream create(DFSClient writer, String path, long blockBytes, Side side)
      throws IOException {
    return writer.create(
        path,
        null,
        // A copy beside the writer is lost with it, and a hung one would be in every pipeline.
        EnumSet.of(
            CreateFlag.CREATE,
            CreateFlag.SYNC_BLOCK,
            CreateFlag.SHOULD_REPLICATE,
            CreateFlag.NO_LOCAL_WRITE),
        false,
        client.getConf().getDefaultReplication(),
        blockBytes,
        null,
        BUFFER_BYTES,
        new ChecksumOpt(DataChecksum.Type.CRC32C, CHUNK_BYTES),
        favoured(side));
  }

  /**
   * DataNodes of that side, each in another rack. The NameNode chooses the rest of a pipeline, and
   * all of it for a user who may not list them.
   */
  private InetSocketAddress @Nullable [] favoured(Side side) throws IOException {
    if (side == Side.ANY || !choice.exists()) {
      return null;
    }
    var order =
        Comparator.comparing(DatanodeInfo::getNetworkLocation)
            .thenComparing(DatanodeInfo::getDatanodeUuid);
    var ours = new ArrayList<>(side.among(dataNodes(DatanodeReportType.ALL).stream(), order));
    Collections.shuffle(ours);
    boolean hasOneRack = Redundancy.racksOf(ours) == 1;
    var racks = new HashSet<String>();
    InetSocketAddress[] favoured =
        ours.stream()
            .filter(node -> hasOneRack || racks.add(node.getNetworkLocation()))
            .limit(client.getConf().getDefaultReplication() - (hasOneRack ? 1L : 0))
            .map(node -> InetSocketAddress.createUnresolved(node.getIpAddr(), node.getXferPort()))
            .toArray(InetSocketAddress[]::new);
    return favoured.length == 0 ? null : favoured;
  }

  /** None unless this user may list them, which takes HDFS's superuser. */
  public List<DatanodeInfo> dataNodes(DatanodeReportType which) throws IOException {
    try {
      return List.of(client.datanodeReport(which));
    } catch (RemoteException e) {
      if (AccessControlException.class.getName().equals(e.getClassName())) {
        return List.of();
      }
      throw e;
    }
  }

  /** The DataNodes that {@code out} writes to, or none between blocks and once it is closed. */
  public static List<DatanodeInfo> pipelineOf(DFSOutputStream out) {
    DatanodeInfo[] nodes = out.getPipeline();
    return nodes == null ? List.of() : List.of(nodes);
  }

  /** Waits for the DataNodes of every file that is still open. */
  @Override
  public void close() throws IOException {
    try (client;
        fileClient) {
      segmentClient.close();
    }
  }

  private interface Query<T> {
    T ask() throws IOException;
  }

  private interface Update {
    void make() throws IOException;
  }

  private static boolean succeeds(Update update) throws IOException {
    Query<Boolean> made =
        () -> {
          update.make();
          return true;
        };
    return unlessAbsent(made).isPresent();
  }

  private static <T> Optional<T> unlessAbsent(Query<T> query) throws IOException {
    try {
      return Optional.ofNullable(query.ask());
    } catch (IOException e) {
      if (HdfsCall.isAbsence(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
