package io.refloat.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadTimestampTest {
  @Test
  void eachLoadGetsAMillisecondOfItsOwnWhileTheClockIsBehindTheShard() {
    var millis = new Schema(1, 1, List.of(new FamilySpec(1, "f", 100, 0)), true);
    var history = new WriteHistory(1 << 20);
    history.notePicked(2_000_500);
    var picker = new TimestampPicker(history);

    assertThat(picker.pickForLoad(KeyRange.ALL, millis, 1_000_000).micros()).isEqualTo(2_001_000);
    assertThat(picker.pickForLoad(KeyRange.ALL, millis, 1_400_000).micros()).isEqualTo(2_002_000);
  }
}
