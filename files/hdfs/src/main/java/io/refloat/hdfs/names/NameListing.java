package io.refloat.hdfs.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** One page of names, merged from all the buckets. */
public final class NameListing {
  private final StoreRoot root;
  private final String prefix;
  private final String after;
  private final int limit;
  private final TreeSet<String> lowest = new TreeSet<>();

  public NameListing(StoreRoot root, String prefix, String after, int limit) {
    this.root = root;
    this.prefix = prefix;
    this.after = after;
    this.limit = limit;
  }

  public List<StoragePath> read() throws IOException {
    for (int bucket = 0; bucket < StoreRoot.BUCKETS && limit > 0; bucket++) {
      read(root.bucket(bucket));
    }
    return lowest.stream().map(StoragePath::new).toList();
  }

  private void read(String bucket) throws IOException {
    byte[] from = start().getBytes(UTF_8);
    while (true) {
      DirectoryListing page =
          root.tree().page(bucket, from).orElseThrow(() -> new IOException(bucket + " has gone"));
      for (HdfsFileStatus entry : page.getPartialListing()) {
        if (!offer(StoreRoot.decode(entry.getLocalName()))) {
          return;
        }
      }
      if (!page.hasMore()) {
        return;
      }
      from = page.getLastName();
    }
  }

  /** An entry before all that are wanted, with none between. The NameNode lists what follows it. */
  private String start() {
    if (after.compareTo(prefix) >= 0) {
      return StoreRoot.encode(after);
    }
    String first = StoreRoot.encode(prefix);
    int last = first.length() - 1;
    return first.substring(0, last) + (char) (first.charAt(last) - 1) + "~";
  }

  /** Returns false if no later name of the same bucket can be wanted. */
  private boolean offer(String name) {
    if (!name.startsWith(prefix) || name.compareTo(after) <= 0) {
      return name.compareTo(prefix) < 0 || name.compareTo(after) <= 0;
    }
    lowest.add(name);
    return lowest.size() <= limit || !name.equals(lowest.pollLast());
  }
}
