package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.Frames;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocatorFaultsTest extends FaultScenario {
  private static final StoragePath FILE = new StoragePath("file");
  private static final int ENTRIES = 5_000;

  @Test
  void whatIsLocatedIsReadWithNoCatalogAndASilentNode() throws IOException {
    LocalFileService service = start(3, 1);
    SharedStorage storage = service.connect();
    Locator locator = writeFile(storage);
    List<Span> spans = writeLog(storage);
    service.catalog().stopAll();
    service.nodes().getFirst().silence();

    assertFileReads(storage, locator);
    spans.forEach(span -> assertReads(storage, span.part(span.end() - 1, span.end())));
  }

  @Test
  void aLocatorWhoseCopiesHaveAllMovedCostsOnlyALookUp() {
    LocalFileService service = start(6, 1);
    SharedStorage storage = service.connect();
    writeFile(storage);
    Span span = writeLog(storage).getLast();
    Log log = service.lookUp(PATH).getLog();
    Locator ofSpan = Locators.ofSpan(PATH, log, elsewhere(service, segmentOf(span)));

    assertFileReads(
        storage, Locators.ofFile(FILE, elsewhere(service, service.lookUp(FILE).getFile())));
    assertReads(storage, new Span(span.first(), span.end(), span.bytes(), ofSpan));
  }

  @Test
  void entriesBeforeAPartAreNotFetchedAndBadHeadersThereLeadToAnotherCopy() throws IOException {
    LocalFileService service = start(3, 1);
    SharedStorage storage = service.connect();
    Span span = Collections.max(writeLog(storage), Comparator.comparingLong(Span::bytes));
    Segment segment = segmentOf(span);
    service.catalog().stopAll(); // or it would have the copies mended
    for (LocalNode node : service.holders(segment)) {
      node.flipBit(idOf(segment), Frames.HEADER_BYTES);
    }
    int secondFrame = Frames.HEADER_BYTES + entry(0).length;
    service.holders(segment).get(0).flipBit(idOf(segment), secondFrame + 7); // its length
    service.holders(segment).get(1).flipBit(idOf(segment), secondFrame + 14); // its number

    assertReads(storage, span.part(span.first() + 3, span.end()));
  }

  private static Locator writeFile(SharedStorage storage) {
    try (FileWriter writer = storage.createFile(FILE)) {
      writer.write(ByteBuffer.wrap(entry(0)));
      return writer.commit();
    }
  }

  private static List<Span> writeLog(SharedStorage storage) {
    try (LogWriter writer = storage.createLog(PATH)) {
      append(writer, 0, ENTRIES);
    }
    return storage.fenceLog(PATH).spans();
  }

  private static Segment segmentOf(Span span) {
    return Locators.log(PATH, span.locator()).orElseThrow().getSegments(0);
  }

  private static Segment elsewhere(LocalFileService service, Segment segment) {
    var moved = segment.toBuilder().clearCopies();
    service.nodes().stream()
        .filter(node -> !service.holders(segment).contains(node))
        .forEach(node -> moved.addCopies(Copy.newBuilder().setNode(node.name())));
    return moved.build();
  }

  private static void assertFileReads(SharedStorage storage, Locator locator) {
    assertThat(storage.openFile(FILE, locator).read(0, entry(0).length).array())
        .isEqualTo(entry(0));
  }

  private static void assertReads(SharedStorage storage, Span span) {
    try (LogReader reader = storage.readSpan(PATH, span)) {
      assertYields(reader, (int) span.first(), (int) span.end());
      assertThat(reader.next(Duration.ZERO)).isEqualTo(new LogReader.End());
    }
  }
}
