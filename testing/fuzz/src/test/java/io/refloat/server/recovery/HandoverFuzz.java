package io.refloat.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.edit.EditFuzz;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.InlineSpans;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The input as the edits that a closed shard handed over, each with a right checksum. The next
 * owner must refuse them, or get as many as it is told of.
 */
public final class HandoverFuzz implements FuzzTarget {
  private static final long EPOCH = 1;

  @Override
  public void decode(byte[] input) {
    var edits = new ByteWriter(input.length);
    FuzzTarget.records(input).stream()
        .map(EditFuzz::framed)
        .forEach(it -> edits.write(it, 0, it.length));
    Span span = InlineSpans.of(edits.toArray());
    var split = new SplitWalSpan.Builder();
    try {
      InlineSpans.entryOf(span).ifPresent(split::add);
    } catch (CorruptDataException _) {
      return;
    }
    var afterTheFirst =
        new EditQuery(1, span, new TreeMap<>(Map.of(EPOCH, 1L)), Long.MAX_VALUE, false);
    for (EditGroup group :
        split.build(EditAnswer.WHOLE).take(afterTheFirst).map(EditAnswer::groups).orElseThrow()) {
      assertThat(group.content().stream().mapToLong(HandoverFuzz::count).sum())
          .isEqualTo(group.edits());
    }
  }

  private static long count(ByteBuffer edits) {
    long count = 0;
    for (var edit = new EditScanner(edits); edit.next(); count++) {
      assertThat(edit.epoch()).isEqualTo(EPOCH);
    }
    return count;
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(FuzzTarget.joined(EditFuzz.bodies()));
  }
}
