package io.refloat.drill.simulated;

import static java.util.stream.Collectors.toSet;

import io.refloat.coordinator.StepWatcher;
import io.refloat.coordinator.gc.UnreferencedFiles;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.snapshots.ManifestNumber;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.FileHolder;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks after every step of a coordinator, and at every deletion, that no file or log which the
 * state names is gone. It does not ask {@link FileHolder}, which is what it checks: it finds the
 * references by reflection, wherever in the state they lie, and in the parts of manifests, where
 * the coordinator goes by their indexes.
 */
final class NamedFileWatch implements StepWatcher {
  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          return type.isRecord() && type.getPackage().equals(ClusterImage.class.getPackage())
              ? Stream.of(type.getRecordComponents()).map(RecordComponent::getAccessor).toList()
              : List.of();
        }
      };

  private final MemoryStorage storage;
  private final SimulatedNode driver;
  private final Set<String> strays = new HashSet<>();
  private final Map<SnapshotManifest, List<String>> inManifests = new HashMap<>();
  private long newestGeneration;
  private Collection<List<String>> durablyNamed = List.of();

  /** What each record of the last image names. Most are the same objects in the next. */
  private IdentityHashMap<Object, List<String>> named = new IdentityHashMap<>();

  NamedFileWatch(MemoryStorage storage, SimulatedNode driver) {
    this.storage = storage;
    this.driver = driver;
    storage.onDelete(this::deleted);
  }

  /** One that has been deposed may rightly name what its successor has deleted. */
  @Override
  public Runnable stepped(ClusterState state, long generation) {
    if (generation < newestGeneration) {
      return () -> {};
    }
    if (generation > newestGeneration) {
      durablyNamed = List.of();
    }
    newestGeneration = generation;
    ClusterImage image = state.image();
    Set<String> handovers =
        image.deadLogs().stream()
            .filter(FencedWalState::isHandover)
            .map(FencedWalState::path)
            .collect(toSet());
    var next = new IdentityHashMap<Object, List<String>>();
    for (Object part :
        partsOf(image)
            .flatMap(it -> it instanceof Collection<?> all ? all.stream() : Stream.of(it))
            .toList()) {
      List<String> paths = named.get(part);
      if (paths == null) {
        paths = pathsIn(part).filter(it -> !handovers.contains(it)).toList();
        paths.forEach(this::requireStored);
      }
      next.put(part, paths);
    }
    named = next;
    return () -> durablyNamed = generation == newestGeneration ? next.values() : durablyNamed;
  }

  /** Takes what a sweep would find for deleted, since few runs last until a real one. */
  void sweepOnPaper(ClusterImage durable, Set<String> stored) {
    var unreferenced =
        new UnreferencedFiles(durable, ManifestNumber.NONE, new ManifestFiles(storage));
    try {
      for (String path : stored) {
        if (unreferenced.contains(path) && strays.add(path) && isNamed(path)) {
          fail(path + " would be swept, though it is named");
        }
      }
    } catch (StorageException _) {
      // A snapshot has been deleted since the image was taken, and a real sweep would fail too.
    }
  }

  /** The sorted files in the manifests of an image's snapshots. */
  Stream<String> filesInManifestsOf(ClusterImage image) {
    return image.snapshots().stream().flatMap(this::filesInManifestsOf);
  }

  private Stream<String> filesInManifestsOf(Snapshot snapshot) {
    return snapshot
        .stored()
        .readable()
        .flatMap(
            manifest -> inManifests.computeIfAbsent(manifest, it -> read(snapshot, it)).stream());
  }

  private List<String> read(Snapshot snapshot, SnapshotManifest manifest) {
    try {
      return new ManifestFiles(storage)
          .partsIn(snapshot, manifest).stream().flatMap(SnapshotPart::paths).toList();
    } catch (StorageException e) {
      fail(manifest.path() + " is named, but cannot be read: " + e.getMessage());
      return List.of();
    }
  }

  private void requireStored(String path) {
    if (strays.contains(path)) {
      fail(path + " is named, though a sweep would have deleted it");
    }
    if (!storage.list(path, "", 1).contains(new StoragePath(path))
        && !storage.silentNodes().contains(path)) {
      fail(path + " is named, but missing");
    }
  }

  private void deleted(StoragePath path) {
    if (isNamed(path.name()) || durablyNamed.stream().anyMatch(it -> it.contains(path.name()))) {
      fail(path + " is deleted, though it is named");
    }
  }

  private boolean isNamed(String path) {
    return named.values().stream().anyMatch(it -> it.contains(path));
  }

  /** The thread that has done it may well catch what it is thrown. */
  private void fail(String what) {
    var failure = new AssertionError("broken invariant: " + what);
    driver.start(
        "named files",
        () -> {
          throw failure;
        });
  }

  private Stream<String> pathsIn(Object value) {
    return switch (value) {
      case SortedFileRef file -> Stream.of(file.path());
      case UnflushedWalRef edits -> Stream.of(edits.log());
      case CheckpointRef manifest -> manifest.paths();
      case SnapshotManifest manifest -> Stream.of(manifest.path());
      case Snapshot snapshot ->
          Stream.concat(partsOf(snapshot).flatMap(this::pathsIn), filesInManifestsOf(snapshot));
      case ShardState shard when shard.phase() != Assignment.Phase.CLOSED ->
          Stream.concat(
              pathsIn(shard.contents()),
              Stream.of(StorageLayout.serverLog(shard.server().value())));
      case Collection<?> all -> all.stream().flatMap(this::pathsIn);
      case Map<?, ?> map -> pathsIn(map.values());
      case Optional<?> some -> some.stream().flatMap(this::pathsIn);
      default -> partsOf(value).flatMap(this::pathsIn);
    };
  }

  private static Stream<Object> partsOf(Object record) {
    return ACCESSORS.get(record.getClass()).stream()
        .flatMap(it -> Stream.ofNullable(read(it, record)));
  }

  private static @Nullable Object read(Method accessor, Object record) {
    try {
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + accessor, e);
    }
  }
}
