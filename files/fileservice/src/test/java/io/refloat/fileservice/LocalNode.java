package io.refloat.fileservice;

import io.refloat.fileservice.node.FileNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file node in this process, with a real socket and disk, and the ways in which it can fail. */
public final class LocalNode implements AutoCloseable {
  public static final Address ANY_PORT = new Address("127.0.0.1", 0);

  private final FileNodeSettings settings;
  private final FaultyDisk disk = new FaultyDisk();
  private @Nullable FileNode running;
  private @Nullable ServerSocket blackHole;
  private Address address;

  public LocalNode(String name, String rack, Path folder, List<Address> catalog) {
    this(new FileNodeSettings(name, rack, ANY_PORT, folder, catalog));
  }

  public LocalNode(FileNodeSettings settings) {
    this.settings = settings;
    address = settings.listen();
    start();
  }

  public String name() {
    return settings.name();
  }

  public String rack() {
    return settings.rack();
  }

  public Address address() {
    return address;
  }

  public Path folder() {
    return settings.folder();
  }

  public FaultyDisk disk() {
    return disk;
  }

  /** Starts the node afresh, on a new port. */
  public void start() {
    close();
    disk.heal();
    running = FileNode.start(settings, disk);
    address = running.address();
  }

  /** Kills the node, and leaves in its place a port that accepts connections and never answers. */
  public void silence() throws IOException {
    close();
    blackHole = new ServerSocket(address.port(), 100, InetAddress.getLoopbackAddress());
  }

  /** The bytes of every copy, for {@link #restore}. */
  public Map<Path, byte[]> save() throws IOException {
    var saved = new HashMap<Path, byte[]>();
    for (Path copy : copies()) {
      saved.put(copy, Files.readAllBytes(copy));
    }
    return saved;
  }

  /** Restarts the node on an old disk, or with no copies on an empty one. */
  public void restore(Map<Path, byte[]> saved) throws IOException {
    close();
    for (Path copy : copies()) {
      Files.delete(copy);
    }
    for (Map.Entry<Path, byte[]> copy : saved.entrySet()) {
      Files.write(copy.getKey(), copy.getValue());
    }
    start();
  }

  /** Changes the bytes of one copy behind the node's back. */
  public void alter(SegmentId segment, UnaryOperator<byte[]> change) throws IOException {
    Path copy = find(segment).orElseThrow();
    Files.write(copy, change.apply(Files.readAllBytes(copy)));
  }

  public void flipBit(SegmentId segment, int offset) throws IOException {
    alter(
        segment,
        bytes -> {
          bytes[offset] ^= 1;
          return bytes;
        });
  }

  /** 0 if there is no copy. */
  public long sizeOf(SegmentId segment) throws IOException {
    return find(segment).map(copy -> copy.toFile().length()).orElse(0L);
  }

  private Optional<Path> find(SegmentId segment) throws IOException {
    return copies().stream().filter(path -> path.endsWith(segment.toString())).findFirst();
  }

  public List<Path> copies() throws IOException {
    var found = new ArrayList<Path>();
    // By bucket rather than by a walk, which fails if a file is deleted under it.
    try (Stream<Path> buckets = Files.list(settings.folder().resolve("copies-v1"))) {
      for (Path bucket : buckets.toList()) {
        try (Stream<Path> files = Files.list(bucket)) {
          files.forEach(found::add);
        }
      }
    }
    return found;
  }

  /** Kills the node. */
  @Override
  public void close() {
    if (running != null) {
      running.close();
      running = null;
    }
    try {
      if (blackHole != null) {
        blackHole.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
