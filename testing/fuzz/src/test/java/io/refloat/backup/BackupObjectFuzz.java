package io.refloat.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The input as a backup's header and manifest: as it lies in the place, and under a right checksum.
 */
public final class BackupObjectFuzz implements FuzzTarget {
  private static final BackupId ID = new BackupId("b", "0".repeat(32));
  private static final String FILE = ID.fileKey("0".repeat(64));

  @Override
  public void decode(byte[] input) throws IOException {
    var store = new MemoryStore(new TreeMap<>());
    var repository = new BackupRepository(store);
    Stream.of(ID.headerKey(), ID.manifestKey(), FILE).forEach(key -> store.objects.put(key, input));
    assertThat(repository.list())
        .extracting(BackupRepository.Entry::state)
        .containsExactly(BackupRepository.State.DAMAGED);

    store.objects.put(FILE, new byte[1]);
    for (String key : List.of(ID.headerKey(), ID.manifestKey())) {
      repository.objects().write(key, sink -> sink.accept(input, 0, input.length));
    }
    assertThat(repository.list()).hasSize(1);
    try {
      assertThat(repository.verify(ID, _ -> {}))
          .hasSize(
              repository.manifest(ID).getFilesCount() + repository.manifest(ID).getPagesCount());
    } catch (BackupException _) {
      // It names the object.
    }
  }

  @Override
  public List<byte[]> seeds() {
    var seeds = new ArrayList<>(Samples.of(BackupHeader.getDefaultInstance()));
    for (long bytes : new long[] {1, -31}) {
      var file = BackupFile.newBuilder().setKey(FILE).setBytes(bytes);
      seeds.add(BackupManifest.newBuilder().addFiles(file).build().toByteArray());
    }
    return seeds;
  }

  private record MemoryStore(Map<String, byte[]> objects) implements ObjectStore {
    @Override
    public Upload create(String key) {
      var out = new ByteArrayOutputStream();
      return new Upload() {
        @Override
        public void write(byte[] bytes, int from, int length) {
          out.write(bytes, from, length);
        }

        @Override
        public void commit() {
          objects.put(key, out.toByteArray());
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void putIfAbsent(String key, byte[] contents) {
      objects.putIfAbsent(key, contents);
    }

    @Override
    public InputStream open(String key) {
      return new ByteArrayInputStream(requireNonNull(objects.get(key)));
    }

    @Override
    public OptionalLong size(String key) {
      return Stream.ofNullable(objects.get(key)).mapToLong(it -> it.length).findAny();
    }

    @Override
    public void scan(String folder, Visitor visitor) throws IOException {
      for (var object : new TreeMap<>(objects).entrySet()) {
        if (object.getKey().startsWith(folder)) {
          visitor.visit(object.getKey(), object.getValue().length);
        }
      }
    }

    @Override
    public void delete(String key) {
      objects.remove(key);
    }

    @Override
    public void close() {}
  }
}
