package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * One file of a log. It stands for the entries from {@code first} up to the next segment's first,
 * which were all acknowledged before that segment was added. Whatever else it holds was sent again.
 *
 * @param number its place among all the segments that the log has had
 * @param stamp the generation stamp of the writer's block, which only a {@link LeaseRecovery}
 *     changes
 * @param pipeline the {@linkplain #tagOf tags} of the DataNodes that synced it, which a NameNode
 *     forgets when it restarts
 * @param recovered whether this is the work of {@link SegmentRecovery}, and not the writer's file
 * @param bytes as far as the NameNode knows, which is all of them only once the file is closed
 */
record SegmentFile(
    long number,
    long first,
    long stamp,
    List<String> pipeline,
    boolean recovered,
    long inode,
    long bytes) {
  private static final String RECOVERED = ".recovered";
  private static final Pattern NAME =
      Pattern.compile("(\\d{12})-(\\d{1,18})-g(\\d{1,18})((?:-[0-9a-f]{8})+)(\\.recovered)?");

  static SegmentFile of(HdfsFileStatus status) {
    Matcher name = NAME.matcher(status.getLocalName());
    if (!name.matches()) {
      throw new StorageException(Reason.CORRUPT, status.getLocalName() + " is no segment of a log");
    }
    return new SegmentFile(
        Long.parseLong(name.group(1)),
        Long.parseLong(name.group(2)),
        Long.parseLong(name.group(3)),
        Stream.of(name.group(4).split("-")).skip(1).toList(),
        name.group(5) != null,
        status.getFileId(),
        status.getLen());
  }

  /** By its address, which it keeps when its disk is replaced. */
  static String tagOf(DatanodeInfo node) {
    return "%08x".formatted((node.getHostName() + ":" + node.getXferPort()).hashCode());
  }

  /** The name of the writer's file. */
  String name() {
    return String.format(Locale.ROOT, "%012d-%d-g%d", number, first, stamp)
        + pipeline.stream().map(tag -> "-" + tag).collect(Collectors.joining());
  }

  String recoveredName() {
    return name() + RECOVERED;
  }

  String path() {
    return HdfsTree.pathOf(inode);
  }
}
