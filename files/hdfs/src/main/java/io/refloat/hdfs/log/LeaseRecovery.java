package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants;
import org.apache.hadoop.hdfs.server.namenode.LeaseExpiredException;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Detects HDFS's own way of closing a dead writer's file, which may cut off acknowledged bytes and
 * leaves no trace of how many.
 */
final class LeaseRecovery {
  private LeaseRecovery() {}

  /** If not, whatever was read of the segment's copies before this call had not been cut by it. */
  static boolean hasBegun(HdfsTree tree, SegmentFile segment) throws IOException {
    // In this order, since the NameNode lets go of the lease as it records the stamp.
    return nameNodeHoldsLease(tree, segment) || hasEnded(tree, segment);
  }

  /** It gives the block a new generation stamp, which neither the writer nor a fence ever does. */
  static boolean hasEnded(HdfsTree tree, SegmentFile segment) throws IOException {
    List<LocatedBlock> blocks =
        tree.client().getLocatedBlocks(segment.path(), 0).getLocatedBlocks();
    return blocks.isEmpty() || blocks.getFirst().getBlock().getGenerationStamp() != segment.stamp();
  }

  /** Only its refusal of a call that takes the lease tells us who has that. */
  private static boolean nameNodeHoldsLease(HdfsTree tree, SegmentFile segment) throws IOException {
    try {
      tree.client().getNamenode().fsync(segment.path(), segment.inode(), "nobody", -1);
      return false;
    } catch (RemoteException e) {
      if (!LeaseExpiredException.class.getName().equals(e.getClassName())) {
        throw e.unwrapRemoteException();
      }
      return String.valueOf(e.getMessage()).contains(HdfsServerConstants.NAMENODE_LEASE_HOLDER);
    }
  }
}
