package io.refloat.fileservice.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.CopyDigests;
import io.refloat.protocol.files.group.BeginEra;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.SnapshotBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrozenStateTest {
  private static final int ERA = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aSnapshotHoldsItsMomentHoweverTheCatalogChangesWhileItIsRead(int seed) {
    var commands = new RandomCommands(new Random(seed), ERA);
    var changing = new CatalogState();
    var still = new CatalogState();
    apply(List.of(beginEra()), changing, still);
    apply(Stream.generate(commands::next).limit(20_000).toList(), changing, still);

    var blocks = new ArrayList<SnapshotBlock>();
    var later = new ArrayList<Command>();
    try (var frozen = new FrozenState(changing)) {
      do {
        List<Command> some = Stream.generate(commands::next).limit(2_000).toList();
        apply(some, changing);
        later.addAll(some);
      } while (Stream.ofNullable(frozen.nextBlock()).anyMatch(blocks::add));
    }
    CatalogState restored = FrozenState.restore(blocks.stream(), block -> block);

    assertThat(blocks).hasSizeGreaterThan(2);
    assertSame(restored, still);
    apply(later, restored);
    assertSame(restored, changing);
  }

  @Test
  void aMangledCommandIsRefusedBeforeItIsLoggedOrElseAppliesAndSurvivesASnapshot() {
    var commands = new RandomCommands(new Random(6), ERA);
    var state = new CatalogState();
    apply(List.of(beginEra()), state);
    int refused = 0;

    for (int i = 0; i < 100_000; i++) {
      CatalogChange change;
      try {
        change =
            CatalogChange.of(Command.parseFrom(commands.mangle(commands.next().toByteArray())));
      } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
        refused++;
        continue;
      }
      change.applyTo(state);
    }

    assertThat(refused).isBetween(10_000, 90_000);
    assertSame(FrozenState.restore(blocksOf(state).stream(), block -> block), state);
  }

  private static Command beginEra() {
    return Command.newBuilder().setBeginEra(BeginEra.newBuilder().setEra(ERA)).build();
  }

  private static void apply(List<Command> commands, CatalogState... states) {
    for (CatalogState state : states) {
      commands.forEach(command -> CatalogChange.of(command).applyTo(state));
    }
  }

  private static void assertSame(CatalogState actual, CatalogState expected) {
    assertThat(actual.namespace().list("", "", Integer.MAX_VALUE))
        .isEqualTo(expected.namespace().list("", "", Integer.MAX_VALUE));
    assertThat(actual.namespace().logsWithOpenSegments())
        .isEqualTo(expected.namespace().logsWithOpenSegments());
    assertThat(actual.nodes().version()).isEqualTo(expected.nodes().version());
    assertThat(actual.nodes().byName()).isEqualTo(expected.nodes().byName());
    assertThat(actual.generations()).isEqualTo(expected.generations());
    assertThat(blocksOf(actual)).isEqualTo(blocksOf(expected));
    assertIndexesItsNames(actual.namespace());
    assertIndexesItsNames(expected.namespace());
  }

  private static void assertIndexesItsNames(Namespace names) {
    var byNodes = new HashMap<List<String>, Set<Sealed>>();
    var digests = new HashMap<String, long[]>();
    for (var named : names.list("", "", Integer.MAX_VALUE)) {
      for (StoredSegment segment : named.getValue().segments()) {
        if (segment instanceof Sealed sealed && !sealed.frames().isEmpty()) {
          byNodes.computeIfAbsent(sealed.nodes(), _ -> new HashSet<>()).add(sealed);
          for (String node : sealed.nodes()) {
            long[] ofNode = digests.computeIfAbsent(node, _ -> new long[CopyDigests.SLICES]);
            ofNode[CopyDigests.sliceOf(sealed.id())] +=
                CopyDigests.of(sealed.id(), sealed.frames().length());
          }
        }
      }
    }
    assertThat(names.placements()).hasSameSizeAs(byNodes.keySet()).isNotEmpty();
    for (Placement placement : names.placements()) {
      List<Sealed> segments = names.segmentsOn(placement.nodes());
      assertThat(Set.copyOf(segments)).isEqualTo(byNodes.get(placement.nodes()));
      assertThat(placement.bytes())
          .isEqualTo(segments.stream().mapToLong(it -> it.frames().length()).sum());
    }
    digests.forEach((node, ofNode) -> assertThat(names.digestsOf(node)).isEqualTo(ofNode));
  }

  private static List<SnapshotBlock> blocksOf(CatalogState state) {
    try (var frozen = new FrozenState(state)) {
      return Stream.generate(frozen::nextBlock).takeWhile(Objects::nonNull).toList();
    }
  }
}
