package io.refloat.fileservice.lengths;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.folder.FileIo;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.fuzz.ScratchFile;
import io.refloat.protocol.files.LengthList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The input as one file of saved lengths, and as the list in the other, with a right checksum. */
public final class SavedLengthsFuzz implements FuzzTarget {
  private final Path folder = ScratchFile.createFolderFor("acknowledged", "acknowledged-2");
  private final LengthFiles files = new LengthFiles(FileIo.SYSTEM, folder);

  @Override
  public void decode(byte[] input) throws IOException {
    Frames framed = Frames.encode(new SegmentId(0, 0), 0, List.of(ByteBuffer.wrap(input)));
    Files.write(folder.resolve("acknowledged"), input);
    Files.write(folder.resolve("acknowledged-2"), FuzzTarget.bytesOf(framed.bytes()));
    LengthList found = read();
    // It is written over the input, whose end may stay.
    files.write(found);
    assertThat(read().getSegmentsList()).containsAll(found.getSegmentsList());
  }

  private LengthList read() {
    var lengths = new UnrecordedLengths();
    files.readInto(lengths);
    return lengths.toList();
  }

  @Override
  public List<byte[]> seeds() {
    return Samples.of(LengthList.getDefaultInstance());
  }
}
