package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * One file of a log. It stands for the entries from {@code first} up to the next segment's first,
 * which were all acknowledged before that segment was added. Whatever else it holds was sent again.
 *
 * @param number its place among all the segments that the log has had
 * @param bytes as far as the NameNode knows, which is all of them only once the file is closed
 */
record SegmentFile(long number, long first, long inode, long bytes) {
  private static final Pattern NAME = Pattern.compile("(\\d{12})-(\\d{1,18})");

  static SegmentFile of(HdfsFileStatus status) {
    Matcher name = NAME.matcher(status.getLocalName());
    if (!name.matches()) {
      throw new StorageException(Reason.CORRUPT, status.getLocalName() + " is no segment of a log");
    }
    return new SegmentFile(
        Long.parseLong(name.group(1)),
        Long.parseLong(name.group(2)),
        status.getFileId(),
        status.getLen());
  }

  String name() {
    return String.format(Locale.ROOT, "%012d-%d", number, first);
  }

  String path() {
    return HdfsTree.pathOf(inode);
  }
}
