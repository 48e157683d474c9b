package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.refloat.protocol.StorageLayout;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The files of a bulk load, until they are attached or discarded.
 *
 * @param id that of the operation which stages them
 * @param schema the table's, as the load began
 * @param folder the epoch under which its files lie, which the sweep leaves alone
 * @param renewed when it was last heard of, by the clock of active coordinators
 * @param sealed whether the files to attach have been chosen. Until then one may be listed twice
 * @param storedBytes of its files
 * @param heapBytes what its files take of a coordinator's memory
 */
public record StagedLoad(
    long id,
    TableDescriptor schema,
    AssignmentEpoch folder,
    Duration renewed,
    int percent,
    boolean sealed,
    LoadStamps stamps,
    List<SortedFileRef> files,
    long storedBytes,
    long heapBytes) {
  /** What a file takes beside its keys, in the state and in the copy that is being saved. */
  private static final int BYTES_PER_FILE = 512;

  /** For the files of all loads, and for what one adds to its shards. */
  public static final long MOST_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** A load that is not renewed for so long has been abandoned. */
  public static final Duration LEASE = Duration.ofMinutes(1);

  /** Is woken by each change. */
  public record Key(long id) {}

  public StagedLoad(
      long id,
      TableDescriptor schema,
      AssignmentEpoch folder,
      Duration renewed,
      int percent,
      boolean sealed,
      LoadStamps stamps,
      List<SortedFileRef> files) {
    this(
        id,
        schema,
        folder,
        renewed,
        percent,
        sealed,
        stamps,
        files,
        files.stream().mapToLong(SortedFileRef::bytes).sum(),
        files.stream().mapToLong(StagedLoad::heapBytesOf).sum());
  }

  private static long heapBytesOf(SortedFileRef file) {
    return BYTES_PER_FILE + file.range().keyBytes();
  }

  public String pathOf(long file) {
    return StorageLayout.sortedFile(folder.value(), file);
  }

  public Map<String, SortedFileRef> filesByPath() {
    var byPath = new LinkedHashMap<String, SortedFileRef>();
    files.forEach(file -> byPath.put(file.path(), file));
    return byPath;
  }

  /** Each cell carries its family's id, and how often that family's limits had been raised. */
  public Optional<String> misfitIn(ClusterState state) {
    TableState table = state.tableNamed(schema.name()).orElse(null);
    if (table == null || !table.id().equals(schema.table())) {
      return Optional.of("table '" + schema.name() + "' was dropped or restored during the load");
    }
    return schema.families().stream()
        .filter(
            then ->
                table.schema().families().stream()
                    .noneMatch(now -> now.id() == then.id() && now.former().equals(then.former())))
        .findFirst()
        .map(
            it ->
                "family '%s' was dropped, or had a limit raised, during the load"
                    .formatted(it.name()))
        .or(() -> table.schema().settings().barToWrites(schema.name()));
  }

  /** A file is listed by each shard that its rows have been split into since it was written. */
  public Optional<String> excessIn(ClusterState state, List<Long> chosen) {
    TableState table = state.table(schema.table());
    Map<String, SortedFileRef> byPath = filesByPath();
    long room = MOST_HEAP_BYTES / BYTES_PER_FILE;
    for (long number : chosen) {
      SortedFileRef file = requireNonNull(byPath.get(pathOf(number)));
      room -= state.shardsIn(table, file.range()).count() - 1;
      if (room < 0) {
        return Optional.of(
            "the table was split so often during the load that its files would fill the coordinator's heap; load them again");
      }
    }
    return Optional.empty();
  }

  /**
   * Whether a row might get the same timestamp in both loads. Where rows are far ahead, each load
   * takes the next one above the row's cells, and neither can see the other's.
   */
  public boolean mayShareStampWith(StagedLoad other, LoadStamps.Stamp itsStamp) {
    return id != other.id
        && schema.table().equals(other.schema.table())
        && stamps.within(itsStamp.rows()).stream()
            .anyMatch(it -> it.dependsOnRow() || itsStamp.dependsOnRow());
  }

  StagedLoad renewedAt(Duration clock, int percentDone) {
    return new StagedLoad(
        id, schema, folder, clock, percentDone, sealed, stamps, files, storedBytes, heapBytes);
  }

  StagedLoad plus(SortedFileRef file) {
    List<SortedFileRef> more = GrowingList.plus(files, file);
    return new StagedLoad(
        id,
        schema,
        folder,
        renewed,
        percent,
        sealed,
        stamps,
        more,
        storedBytes + file.bytes(),
        heapBytes + heapBytesOf(file));
  }

  StagedLoad plus(LoadStamps.Stamp stamp) {
    return new StagedLoad(
        id,
        schema,
        folder,
        renewed,
        percent,
        sealed,
        stamps.plus(stamp),
        files,
        storedBytes,
        heapBytes);
  }

  StagedLoad sealedWith(List<SortedFileRef> chosen) {
    return new StagedLoad(id, schema, folder, renewed, percent, true, stamps, chosen);
  }
}
