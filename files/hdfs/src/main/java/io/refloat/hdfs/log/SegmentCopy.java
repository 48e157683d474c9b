package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.datatransfer.DataTransferProtoUtil;
import org.apache.hadoop.hdfs.protocol.datatransfer.PacketReceiver;
import org.apache.hadoop.hdfs.protocol.datatransfer.Sender;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocolPB.InterDatanodeProtocolTranslatorPB;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.ReplicaState;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.hdfs.server.protocol.ReplicaRecoveryInfo;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.DataChecksum;

/**
 * What one DataNode has of a segment. It is asked with the calls that DataNodes make of each other
 * in a lease recovery, except that nothing acknowledged is ever cut off.
 */
record SegmentCopy(HdfsTree tree, LocatedBlock located, DatanodeInfo node) {
  private static final String RIVAL_RECOVERY =
      "org.apache.hadoop.hdfs.protocol.RecoveryInProgressException";
  private static final Pattern OVERTAKEN = Pattern.compile("(!=|>=) (recoveryId|RUR)");

  /** What a DataNode that has answered knows of the segment. */
  enum Found {
    /**
     * A copy that is still being written. It lacks nothing if the same process has held it all
     * along, which {@link DataNodeIncarnations} must show.
     */
    CURRENT,
    /** A copy that may be old, cut or damaged. */
    DOUBTFUL,
    NOTHING
  }

  /** The copy is there, and can be read once the other fence has ended, or with a newer stamp. */
  static final class HeldByRival extends IOException {
    private static final long serialVersionUID = 1;

    HeldByRival() {
      super("another recovery is at work on it");
    }
  }

  /**
   * Makes sure that this DataNode acknowledges nothing more, and reads its copy. A rival that
   * closes the copy moves its files, which fails a call that is under way with any of several
   * errors. A copy is closed only once, so a second try tells that from a bad disk.
   *
   * @param stamp a generation stamp that the NameNode issued after the segment's. A DataNode that
   *     reported any other could keep a restarted NameNode in safe mode
   */
  Found stopAndRead(boolean open, long stamp, VerifiedChunks chunks) throws IOException {
    try {
      return stopAndReadOnce(open, stamp, chunks);
    } catch (HeldByRival | InterruptedIOException heldOrSilent) {
      throw heldOrSilent;
    } catch (IOException _) {
      return stopAndReadOnce(open, stamp, chunks);
    }
  }

  private Found stopAndReadOnce(boolean open, long stamp, VerifiedChunks chunks)
      throws IOException {
    Found found = open ? stopAndUnlock(stamp) : Found.DOUBTFUL;
    return found == Found.NOTHING || readInto(chunks) ? found : Found.DOUBTFUL;
  }

  private Found stopAndUnlock(long stamp) throws IOException {
    if (disconnectWriter()) {
      return Found.CURRENT;
    }
    try (var dataNode = connectAsDataNode()) {
      ReplicaRecoveryInfo copy = dataNode.initReplicaRecovery(recovering(stamp));
      if (copy == null) {
        return confirmAbsence();
      }
      if (copy.getOriginalReplicaState() == ReplicaState.RWR) {
        // A DataNode that has restarted shows none of an open block until that is finalized.
        var asItIs = new ExtendedBlock(block().getBlockPoolId(), copy);
        dataNode.updateReplicaUnderRecovery(asItIs, stamp, copy.getBlockId(), copy.getNumBytes());
      }
      return copy.getOriginalReplicaState() == ReplicaState.RBW ? Found.CURRENT : Found.DOUBTFUL;
    } catch (RemoteException e) {
      if (RIVAL_RECOVERY.equals(e.getClassName())) {
        return Found.DOUBTFUL;
      }
      // Hadoop has no class for these: a newer stamp has taken the copy over, or has closed it.
      if (OVERTAKEN.matcher(String.valueOf(e.getMessage())).find()) {
        throw new HeldByRival();
      }
      throw e;
    }
  }

  /** Only makes sure that it acknowledges nothing more. */
  void stop() throws IOException {
    if (!disconnectWriter()) {
      stopAsDataNode();
    }
  }

  /** The same, by a call that DataNodes make of each other. The stamp is never stored. */
  void stopAsDataNode() throws IOException {
    try (var dataNode = connectAsDataNode()) {
      dataNode.initReplicaRecovery(recovering(Long.MAX_VALUE));
    } catch (RemoteException e) {
      if (!RIVAL_RECOVERY.equals(e.getClassName())) {
        throw e;
      }
    }
  }

  /**
   * Takes the writer's place for a moment, if the copy is being written, and says whether it did. A
   * DataNode's own way of stopping a writer will not do: if that interrupts a sync, it fails, and
   * leaves the copy locked until the DataNode restarts.
   */
  private boolean disconnectWriter() throws IOException {
    try (Peer peer = connectForBytes()) {
      senderTo(peer)
          .writeBlock(
              block(),
              StorageType.DEFAULT,
              located.getBlockToken(),
              tree.client().getClientName(),
              /* targets= */ new DatanodeInfo[0],
              new StorageType[0],
              /* source= */ null,
              BlockConstructionStage.PIPELINE_SETUP_STREAMING_RECOVERY,
              /* pipelineSize= */ 1,
              /* minBytesRcvd= */ 0,
              /* maxBytesRcvd= */ Long.MAX_VALUE,
              located.getBlock().getGenerationStamp(),
              DataChecksum.newDataChecksum(DataChecksum.Type.CRC32C, HdfsTree.CHUNK_BYTES),
              CachingStrategy.newDefaultStrategy(),
              /* allowLazyPersist= */ false,
              /* pinning= */ false,
              new boolean[0],
              /* storageId= */ null,
              new String[0]);
      var answer = BlockOpResponseProto.parseDelimitedFrom(peer.getInputStream());
      // It hangs up if the copy is in any other state.
      return answer != null && answer.getStatus() == Status.SUCCESS;
    }
  }

  /** Says whether every chunk was sound. Hadoop's own readers give up at the first that is not. */
  private boolean readInto(VerifiedChunks chunks) throws IOException {
    int length = Math.toIntExact(visibleLength());
    if (length < 0) {
      throw new HeldByRival();
    }
    chunks.makeRoomFor(length);
    try (Peer peer = connectForBytes();
        var packets = new PacketReceiver(false)) {
      DataInputStream in = requestBytes(peer, length);
      boolean allSound = true;
      for (int offset = 0; offset < length; offset += packets.getHeader().getDataLen()) {
        packets.receiveNextPacket(in);
        if (packets.getHeader().getOffsetInBlock() != offset
            || packets.getHeader().getDataLen() <= 0) {
          throw new IOException("it sent " + packets.getHeader() + " for the offset " + offset);
        }
        allSound &= chunks.add(offset, packets.getDataSlice(), packets.getChecksumSlice());
      }
      return allSound;
    }
  }

  private DataInputStream requestBytes(Peer peer, int length) throws IOException {
    senderTo(peer)
        .readBlock(
            block(),
            located.getBlockToken(),
            tree.client().getClientName(),
            0,
            length,
            true,
            CachingStrategy.newDefaultStrategy());
    var in = new DataInputStream(peer.getInputStream());
    DataTransferProtoUtil.checkBlockOpStatus(
        BlockOpResponseProto.parseFrom(PBHelperClient.vintPrefixed(in)), "reading " + block());
    return in;
  }

  /** A DataNode that is still looking through its disks finds nothing either, but refuses this. */
  private Found confirmAbsence() throws IOException {
    try {
      visibleLength();
    } catch (RemoteException e) {
      if (ReplicaNotFoundException.class.getName().equals(e.getClassName())) {
        return Found.NOTHING;
      }
      throw e;
    }
    throw new IOException("it was still starting");
  }

  /** All that this DataNode has acknowledged, or -1 if it does not show the copy. */
  private long visibleLength() throws IOException {
    ClientDatanodeProtocol dataNode =
        DFSUtilClient.createClientDatanodeProtocolProxy(
            node, tree.configuration(), timeoutMillis(), viaHostName(), located);
    try {
      return dataNode.getReplicaVisibleLength(block());
    } finally {
      RPC.stopProxy(dataNode);
    }
  }

  private Peer connectForBytes() throws IOException {
    var address = NetUtils.createSocketAddr(node.getXferAddr(viaHostName()));
    return tree.client().newConnectedPeer(address, located.getBlockToken(), node);
  }

  private static Sender senderTo(Peer peer) throws IOException {
    return new Sender(new DataOutputStream(new BufferedOutputStream(peer.getOutputStream())));
  }

  private InterDatanodeProtocolTranslatorPB connectAsDataNode() throws IOException {
    return new InterDatanodeProtocolTranslatorPB(
        NetUtils.createSocketAddr(node.getIpcAddr(viaHostName())),
        UserGroupInformation.getLoginUser(),
        tree.configuration(),
        NetUtils.getDefaultSocketFactory(tree.configuration()),
        timeoutMillis());
  }

  private RecoveringBlock recovering(long stamp) {
    return new RecoveringBlock(block(), new DatanodeInfo[] {node}, stamp);
  }

  /** Of any generation, since a recovery gives a copy a stamp of its own. */
  private ExtendedBlock block() {
    return new ExtendedBlock(located.getBlock().getBlockPoolId(), located.getBlock().getBlockId());
  }

  private int timeoutMillis() {
    return tree.client().getConf().getSocketTimeout();
  }

  private boolean viaHostName() {
    return tree.client().getConf().isConnectToDnViaHostname();
  }
}
