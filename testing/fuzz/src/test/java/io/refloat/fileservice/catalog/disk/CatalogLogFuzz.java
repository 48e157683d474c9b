package io.refloat.fileservice.catalog.disk;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.ScratchFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** The input as the entries of a file of the catalog's log, with the last as a torn tail. */
public final class CatalogLogFuzz implements FuzzTarget {
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  private final Path path = ScratchFile.create();

  @Override
  public void decode(byte[] input) throws IOException {
    List<byte[]> entries = FuzzTarget.records(input);
    var file = new ByteArrayOutputStream();
    file.write(HEADER);
    for (int index = 0; index < entries.size(); index++) {
      file.write(index == entries.size() - 1 ? entries.get(index) : framed(entries.get(index)));
    }
    for (long lastIndex : List.of(-1L, 2L)) {
      Files.write(path, file.toByteArray());
      try {
        new RaftLogFile(path, 1, lastIndex).recover(true);
      } catch (IOException _) {
        // The member takes its disk for damaged.
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(
        FuzzTarget.joined(
            LongStream.rangeClosed(1, 3)
                .mapToObj(it -> LogEntryProto.newBuilder().setTerm(1).setIndex(it).build())
                .map(LogEntryProto::toByteArray)
                .toList()));
  }

  private static byte[] framed(byte[] entry) {
    var frame = ByteBuffer.allocate(1 + entry.length + Integer.BYTES);
    frame.put((byte) entry.length).put(entry);
    return frame.putInt(FuzzTarget.crc32c(frame.array(), 0, frame.position())).array();
  }
}
