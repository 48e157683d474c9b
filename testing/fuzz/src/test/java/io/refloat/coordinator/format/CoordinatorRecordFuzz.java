package io.refloat.coordinator.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.procedure.Codec;
import io.refloat.protocol.backup.StoredTransfer;
import io.refloat.protocol.backup.StoredTransferOperation;
import io.refloat.protocol.bulkload.StoredAttachFiles;
import io.refloat.protocol.bulkload.StoredLoadChange;
import io.refloat.protocol.bulkload.StoredStageFiles;
import io.refloat.protocol.control.StoredHandover;
import io.refloat.protocol.snapshot.StoredRowsCleared;
import io.refloat.protocol.snapshot.StoredSnapshotChange;
import io.refloat.protocol.snapshot.StoredSnapshotOperation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The input as a change and as a procedure. Whatever is read must be written and read again
 * unchanged. The procedure log takes any {@link RuntimeException} from a codec for damage.
 */
public final class CoordinatorRecordFuzz implements FuzzTarget {
  private static final int TAGS = 128;

  private final ClusterDomain domain = new ClusterDomain();

  @Override
  public void decode(byte[] input) {
    roundTrip(domain.changeCodec(), input);
    roundTrip(domain.procedureCodec(), input);
  }

  private static <T> void roundTrip(Codec<T> codec, byte[] input) {
    T read;
    try {
      read = codec.decode(ByteBuffer.wrap(input));
    } catch (RuntimeException _) {
      return;
    }
    byte[] written = codec.encode(read);
    assertThat(codec.encode(codec.decode(ByteBuffer.wrap(written)))).isEqualTo(written);
  }

  /** A record is a tag and then numbers, among which a 1 is nearly always valid. */
  @Override
  public List<byte[]> seeds() {
    var seeds =
        new ArrayList<>(IntStream.range(0, TAGS).mapToObj(CoordinatorRecordFuzz::ones).toList());
    seeds.addAll(tagged(68, StoredHandover.getDefaultInstance()));
    seeds.addAll(tagged(170, StoredSnapshotChange.getDefaultInstance()));
    seeds.addAll(tagged(172, StoredRowsCleared.getDefaultInstance()));
    for (int tag = SnapshotOperationCodec.CREATE; tag <= SnapshotOperationCodec.REPLACE; tag++) {
      seeds.addAll(tagged(tag, StoredSnapshotOperation.getDefaultInstance()));
    }
    seeds.addAll(tagged(190, StoredTransfer.getDefaultInstance()));
    seeds.addAll(tagged(TransferCodec.OPERATION, StoredTransferOperation.getDefaultInstance()));
    seeds.addAll(tagged(LoadCodec.CHANGE, StoredLoadChange.getDefaultInstance()));
    seeds.addAll(tagged(LoadCodec.STAGE, StoredStageFiles.getDefaultInstance()));
    seeds.addAll(tagged(LoadCodec.ATTACH, StoredAttachFiles.getDefaultInstance()));
    return seeds;
  }

  /** Newer records are a tag and then one message. */
  private static List<byte[]> tagged(int tag, Message message) {
    return Samples.of(message).stream()
        .map(bytes -> StateEncoder.toBytes(out -> out.number(tag).bytes(bytes)))
        .toList();
  }

  public static byte[] ones(int tag) {
    var record = new byte[40];
    Arrays.fill(record, (byte) 1);
    record[0] = (byte) tag;
    return record;
  }
}
