package io.refloat.fileservice.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.SnapshotBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The input as a series of commands to the catalog. One that passes its check is logged, so it must
 * apply without fail, and leave a state that a snapshot can hold.
 */
public final class CatalogCommandFuzz implements FuzzTarget {
  @Override
  public void decode(byte[] input) {
    List<SnapshotBlock> snapshot = snapshotAfter(input);
    assertThat(snapshotOf(FrozenState.restore(snapshot.stream(), block -> block)))
        .hasSameSizeAs(snapshot);
  }

  /** Each kind of command alone, and after all the kinds. */
  @Override
  public List<byte[]> seeds() {
    List<byte[]> commands = Samples.of(Command.getDefaultInstance());
    var seeds = new ArrayList<byte[]>();
    for (byte[] command : commands) {
      seeds.add(FuzzTarget.joined(List.of(command)));
      seeds.add(FuzzTarget.joined(Stream.concat(commands.stream(), Stream.of(command)).toList()));
    }
    return seeds;
  }

  public static List<SnapshotBlock> snapshotAfter(byte[] commands) {
    var state = new CatalogState();
    for (byte[] command : FuzzTarget.records(commands)) {
      CatalogChange change;
      try {
        change = CatalogChange.of(Command.parseFrom(command));
      } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
        continue;
      }
      change.applyTo(state);
    }
    return snapshotOf(state);
  }

  private static List<SnapshotBlock> snapshotOf(CatalogState state) {
    try (var frozen = new FrozenState(state)) {
      return Stream.generate(frozen::nextBlock).takeWhile(Objects::nonNull).toList();
    }
  }
}
