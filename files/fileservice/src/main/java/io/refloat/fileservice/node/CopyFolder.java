package io.refloat.fileservice.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.refloat.environment.VersionGate;
import io.refloat.fileservice.folder.FolderFormat;
import io.refloat.fileservice.folder.FolderLock;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where copies lie on the disk: {@code copies-v1/<bucket>/<segment id>}, holding frames and at most
 * some {@link Preallocation}. A copy that is being fetched is a <em>draft</em> beside it, until it
 * is whole.
 */
final class CopyFolder implements AutoCloseable {
  static final int BUCKETS = 64;

  private static final String COPIES = "copies-v1";
  private static final String IDENTITY = "identity";
  private static final String DRAFT = ".draft";

  private final DiskReserve disk;
  private final Path copies;
  private final Path identity;
  private final FolderLock lock;
  private final VersionGate clusterVersion;
  private volatile IntConsumer onBucketGone = _ -> {};

  private CopyFolder(Disk disk, Path root, FolderLock lock, VersionGate clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.disk = new DiskReserve(disk, root);
    this.copies = root.resolve(COPIES);
    this.identity = root.resolve(IDENTITY);
    this.lock = lock;
  }

  /** Takes the folder for this process alone, and clears away what a crash left half fetched. */
  static CopyFolder open(Path root, String node, Disk disk, VersionGate version)
      throws IOException {
    FolderFormat.require(root, IDENTITY, version);
    Files.createDirectories(root);
    FolderLock lock =
        FolderLock.take(root, disk.open(FolderLock.in(root), CREATE, WRITE))
            .orElseThrow(() -> new IOException("another file node is using it"));
    var folder = new CopyFolder(disk, root, lock, version);
    try {
      String owner = folder.identity().map(FolderIdentity::node).orElse(node);
      if (!owner.equals(node)) {
        throw new IOException("it belongs to file node " + owner + ", not " + node);
      }
      folder.makeBuckets();
      folder.deleteDrafts();
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  static Path pathIn(Path root, SegmentId segment) {
    return root.resolve(COPIES, nameOfBucket(segment.random()), segment.toString());
  }

  /** Empty on a new disk, and on a bad one, which must not need a human. */
  Optional<FolderIdentity> identity() {
    try {
      return FolderIdentity.decode(Files.readAllBytes(identity));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Fails once another node's disk, or an earlier one of this node's, is mounted over ours. */
  void requireNotReplaced() {
    if (lock.look() == FolderLock.Found.ANOTHER) {
      throw lock.replaced();
    }
  }

  /** Durable on return. A write that is torn reads as none. */
  void writeIdentity(FolderIdentity owner) throws IOException {
    requireNotReplaced();
    Path root = identity.resolveSibling(".");
    FolderFormat.record(root, clusterVersion);
    sync(root);
    Files.write(identity, owner.encode());
    sync(identity);
    sync(root);
  }

  /** Bars the builds that lack the active version from a folder that has its identity. */
  void recordClusterVersion() throws IOException {
    requireNotReplaced();
    Path root = identity.resolveSibling(".");
    if (!FolderFormat.isRecorded(root, clusterVersion)) {
      FolderFormat.record(root, clusterVersion);
    }
  }

  /** Makes an empty copy, which must be new. It is not durable before {@link #syncName}. */
  CopyFile create(SegmentId segment) throws IOException {
    return make(segment, pathOf(segment), CREATE_NEW, WRITE);
  }

  /** Opens a copy, or throws {@link NoSuchFileException}. */
  CopyFile open(SegmentId segment) throws IOException {
    return new CopyFile(disk, segment, disk.open(pathOf(segment), READ, WRITE));
  }

  /** The same, but it also works on a file system that an error has made read-only. */
  CopyFile openToRead(SegmentId segment) throws IOException {
    return new CopyFile(disk, segment, disk.open(pathOf(segment), READ));
  }

  CopyFile createDraft(SegmentId segment) throws IOException {
    return make(segment, draftOf(segment), CREATE, TRUNCATE_EXISTING, WRITE);
  }

  /** Durably puts a synced draft in the place of the copy. */
  void adoptDraft(SegmentId segment) throws IOException {
    Files.move(draftOf(segment), pathOf(segment), StandardCopyOption.ATOMIC_MOVE);
    syncName(segment);
  }

  void deleteDraft(SegmentId segment) throws IOException {
    Files.deleteIfExists(draftOf(segment));
  }

  void syncName(SegmentId segment) throws IOException {
    sync(bucketOf(segment));
  }

  /** Not durable: a copy that comes back is garbage again. */
  void delete(SegmentId segment) throws IOException {
    requireNotReplaced();
    Files.deleteIfExists(pathOf(segment));
  }

  /** The size of a copy; 0 if it is missing. */
  long size(SegmentId segment) {
    return pathOf(segment).toFile().length();
  }

  /** Differs once a copy has been written to or replaced, as far as the file system shows. */
  record Version(@Nullable Object file, long size, FileTime modified) {}

  /** Throws {@link NoSuchFileException} if the copy is missing. */
  Version version(SegmentId segment) throws IOException {
    BasicFileAttributes found = Files.readAttributes(pathOf(segment), BasicFileAttributes.class);
    return new Version(found.fileKey(), found.size(), found.lastModifiedTime());
  }

  List<SegmentId> list(int bucket) throws IOException {
    return filesIn(bucket).stream()
        .flatMap(file -> SegmentId.parse(file.getFileName().toString()).stream())
        .toList();
  }

  /**
   * Fails once the disk has been unmounted or emptied, and then only a start sets the folder up
   * again. If just some buckets have gone, as empty ones may, it makes them again.
   */
  void requireInPlace() throws IOException {
    try (Stream<Path> buckets = Files.list(copies)) {
      long left = buckets.count();
      if (left == 0 || (lock.look() == FolderLock.Found.NOTHING && Files.notExists(identity))) {
        throw new IOException("its folder has been emptied; restart the node");
      }
      int[] gone = IntStream.range(0, BUCKETS).filter(it -> Files.notExists(bucket(it))).toArray();
      if (gone.length > 0) {
        Arrays.stream(gone).forEach(onBucketGone);
        makeBuckets();
      }
    }
  }

  /** Tells {@code listener} of each bucket that is about to be made again. */
  void whenBucketIsGone(IntConsumer listener) {
    onBucketGone = listener;
  }

  static boolean isInBucket(SegmentId segment, int bucket) {
    return Math.floorMod(segment.random(), BUCKETS) == bucket;
  }

  /** The file that belongs to the {@link DiskProbe}. */
  FileChannel openProbe() throws IOException {
    return disk.open(identity.resolveSibling("probe"), CREATE, READ, WRITE);
  }

  DiskReserve disk() {
    return disk;
  }

  @Override
  public void close() throws IOException {
    disk.close();
    lock.close();
  }

  private CopyFile make(SegmentId segment, Path path, OpenOption... options) throws IOException {
    try {
      return new CopyFile(disk, segment, disk.open(path, options));
    } catch (NoSuchFileException e) {
      requireInPlace();
      throw e;
    }
  }

  private void makeBuckets() throws IOException {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      Files.createDirectories(bucket(bucket));
    }
    Path root = copies.toAbsolutePath().resolve("..");
    sync(copies);
    sync(root);
    sync(root.resolve(".."));
  }

  private void deleteDrafts() throws IOException {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      for (Path file : filesIn(bucket)) {
        if (file.toString().endsWith(DRAFT)) {
          Files.delete(file);
        }
      }
    }
  }

  private List<Path> filesIn(int bucket) throws IOException {
    try (Stream<Path> files = Files.list(bucket(bucket))) {
      return files.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  private void sync(Path path) throws IOException {
    try (var channel = disk.open(path, READ)) {
      disk.sync(channel);
    }
  }

  private Path pathOf(SegmentId segment) {
    return bucketOf(segment).resolve(segment.toString());
  }

  private Path draftOf(SegmentId segment) {
    return bucketOf(segment).resolve(segment + DRAFT);
  }

  private Path bucketOf(SegmentId segment) {
    return copies.resolve(nameOfBucket(segment.random()));
  }

  private Path bucket(int bucket) {
    return copies.resolve(nameOfBucket(bucket));
  }

  private static String nameOfBucket(long number) {
    return HexFormat.of().toHexDigits((byte) Math.floorMod(number, BUCKETS));
  }
}
