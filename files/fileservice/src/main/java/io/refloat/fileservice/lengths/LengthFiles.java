package io.refloat.fileservice.lengths;

import io.refloat.fileservice.folder.FileIo;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.LengthList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a list of lengths in a node's folder. It is one frame, which goes to two files one after
 * the other, so that a torn write leaves the list before it or the new one. For one thread.
 */
record LengthFiles(FileIo io, Path folder) {
  private static final Logger log = LoggerFactory.getLogger(LengthFiles.class);
  private static final List<String> NAMES = List.of("acknowledged", "acknowledged-2");

  /** The frame is of this made-up segment. */
  private static final SegmentId SAVED = new SegmentId(0, 0);

  void readInto(UnrecordedLengths lengths) {
    for (String name : NAMES) {
      try {
        var bytes = ByteBuffer.wrap(Files.readAllBytes(folder.resolve(name)));
        for (ByteBuffer saved : Frames.validPrefix(SAVED, 0, bytes).payloads()) {
          lengths.putAll(LengthList.parseFrom(saved));
        }
      } catch (IOException e) {
        log.debug("No acknowledged lengths were saved in {}: {}", name, e.toString());
      }
    }
  }

  /** Durable on return, once {@link #syncNames} has followed the first. */
  void write(LengthList list) throws IOException {
    Frames frame = Frames.encode(SAVED, 0, List.of(ByteBuffer.wrap(list.toByteArray())));
    for (String name : NAMES) {
      try (FileChannel file =
          io.open(folder.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        for (ByteBuffer bytes = frame.bytes(); bytes.hasRemaining(); ) {
          io.write(file, bytes, bytes.position());
        }
        io.sync(file);
      }
    }
  }

  void syncNames() throws IOException {
    try (FileChannel names = io.open(folder, StandardOpenOption.READ)) {
      io.sync(names);
    }
  }
}
