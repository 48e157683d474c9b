package io.refloat.hdfs.names;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * A counter is a directory with one entry, named for its value. Renaming that entry is a
 * compare-and-set: it succeeds only while the old name exists, and no old name ever comes back.
 * Thread-safe.
 */
public final class GenerationCounters {
  private final StoreRoot root;
  private final HdfsTree tree;

  /** The values that no crash of the NameNode can take back. */
  private final Map<String, Long> durable = new ConcurrentHashMap<>();

  public GenerationCounters(StoreRoot root) {
    this.root = root;
    this.tree = root.tree();
  }

  public long read(String counter) throws IOException {
    String directory = root.counter(counter);
    while (true) {
      List<HdfsFileStatus> entries = tree.list(directory).orElse(null);
      if (entries == null) {
        root.requirePresent();
        return 0;
      }
      if (entries.size() != 1 || !entries.getFirst().getLocalName().matches("\\d{1,18}")) {
        throw new IOException(directory + " must hold one entry, named for the counter's value");
      }
      long value = Long.parseLong(entries.getFirst().getLocalName());
      if (value == durable.getOrDefault(counter, 0L) || tree.syncEditLog(directory + "/" + value)) {
        durable.put(counter, value);
        return value;
      }
    }
  }

  public boolean advance(String counter, long expected) throws IOException {
    String directory = root.counter(counter);
    if (expected == 0) {
      String staged = root.stagingPath();
      tree.mkdir(staged);
      tree.mkdir(staged + "/1");
      return root.publish(staged, directory);
    }
    if (tree.rename(directory + "/" + expected, directory + "/" + (expected + 1))
        == HdfsTree.Renamed.DONE) {
      return true;
    }
    root.requirePresent();
    return false;
  }
}
