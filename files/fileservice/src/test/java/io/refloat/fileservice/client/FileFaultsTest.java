package io.refloat.fileservice.client;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static io.refloat.storage.StorageException.Reason.CORRUPT;
import static io.refloat.storage.StorageException.Reason.NOT_FOUND;
import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class FileFaultsTest extends FaultScenario {
  private final byte[] bytes = new byte[12_000_000];

  FileFaultsTest() {
    new Random(3).nextBytes(bytes);
  }

  @Test
  void aFileWhoseCopyGoesSilentHalfWayIsCommittedWithThree() throws Exception {
    LocalFileService service = start(4, 1);
    try (FileWriter writer = service.connect().createFile(PATH)) {
      writer.write(ByteBuffer.wrap(bytes, 0, 1_000_000));
      withCopies(service).getFirst().disk().hang();
      writer.write(ByteBuffer.wrap(bytes, 1_000_000, bytes.length - 1_000_000));
      writer.commit();
    }
    await().atMost(PATIENCE).until(() -> service.holders(file(service)).size() == 3);
    assertReadsBack(service.connect().openFile(PATH));
  }

  /** Hazard 3, for files. */
  @Test
  void aFileThatOnlyOneDiskCanSyncIsNotCommitted() throws Exception {
    LocalFileService service = start(3, 1);
    service.nodes().get(0).disk().failSyncs();
    service.nodes().get(1).disk().fill();
    assertFails(UNAVAILABLE, () -> put(service.connect(LITTLE_PATIENCE)));
    assertFails(NOT_FOUND, () -> service.connect().openFile(PATH));
  }

  @Test
  void aDiscardedFileLeavesNoCopies() throws Exception {
    LocalFileService service = start(3, 1);
    try (FileWriter writer = service.connect().createFile(PATH)) {
      writer.write(ByteBuffer.wrap(bytes));
      assertThat(withCopies(service)).isNotEmpty();
    }
    await().atMost(PATIENCE).until(() -> withCopies(service).isEmpty());
  }

  @Test
  void filesThatAreOpenedAtOnceAreEachFoundOrNotByThemselves() throws Exception {
    SharedStorage storage = start(3, 1).connect();
    int files = 8;
    for (int length = 1; length <= files; length++) {
      try (FileWriter writer = storage.createFile(new StoragePath("f" + length))) {
        writer.write(ByteBuffer.wrap(bytes, 0, length));
        writer.commit();
      }
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var opens = new ArrayList<Future<FileReader>>();
      for (int i = 0; i < 200; i++) {
        var path = new StoragePath("f" + i % (files + 1));
        opens.add(threads.submit(() -> storage.openFile(path)));
      }
      for (int i = 0; i < opens.size(); i++) {
        if (i % (files + 1) == 0) {
          assertThatThrownBy(opens.get(i)::get).hasMessageContaining("there is no file f0");
        } else {
          assertThat(opens.get(i).get().length()).isEqualTo(i % (files + 1));
        }
      }
    }
  }

  @Test
  void aReadTurnsFromCopiesThatAreSilentOrBadWithoutTheCatalog() throws Exception {
    LocalFileService service = start(3, 1);
    put(service.connect());
    FileReader reader = service.connect().openFile(PATH);
    assertReadsBack(reader);
    Segment file = file(service);
    service.catalog().stopAll();
    List<LocalNode> nodes = service.nodes();
    nodes.get(0).disk().hang();
    nodes.get(1).flipBit(idOf(file), 1_000_000);
    nodes.get(2).alter(idOf(file), copy -> Arrays.copyOf(copy, 5_000_001));
    assertReadsBack(reader);
  }

  @Test
  void bytesThatAreBadOnEveryCopyAreAnErrorAndTheRestStillRead() throws Exception {
    LocalFileService service = start(3, 1);
    put(service.connect());
    Segment file = file(service);
    for (LocalNode node : service.nodes()) {
      node.close();
      node.flipBit(idOf(file), 5_000);
    }
    service.nodes().forEach(LocalNode::start);
    FileReader reader = service.connect().openFile(PATH);
    assertFails(CORRUPT, () -> reader.read(0, 10_000));
    assertThat(reader.read(10_000, 100)).isEqualTo(ByteBuffer.wrap(bytes, 10_000, 100));
  }

  @Test
  void aReaderOfADeletedFileIsNeverGivenItsSuccessor() throws Exception {
    LocalFileService service = start(3, 1);
    SharedStorage storage = service.connect();
    put(storage);
    FileReader reader = storage.openFile(PATH);
    storage.delete(PATH);
    await().atMost(PATIENCE).until(() -> withCopies(service).isEmpty());
    put(storage);
    assertFails(NOT_FOUND, () -> reader.read(0, 1));
  }

  private void put(SharedStorage storage) {
    try (FileWriter writer = storage.createFile(PATH)) {
      writer.write(ByteBuffer.wrap(bytes));
      writer.commit();
    }
  }

  private void assertReadsBack(FileReader reader) {
    assertThat(reader.read(0, bytes.length).mismatch(ByteBuffer.wrap(bytes))).isEqualTo(-1);
  }

  private static Segment file(LocalFileService service) {
    return service.lookUp(PATH).getFile();
  }

  private static List<LocalNode> withCopies(LocalFileService service) throws IOException {
    var found = new ArrayList<LocalNode>();
    for (LocalNode node : service.nodes()) {
      if (!node.copies().isEmpty()) {
        found.add(node);
      }
    }
    return found;
  }
}
