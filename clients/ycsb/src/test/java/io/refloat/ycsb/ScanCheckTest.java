package io.refloat.ycsb;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Cell;
import io.refloat.client.Row;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanCheckTest {
  @Test
  void rowsInOrderFromTheStartWithTheirOwnValuesPass() {
    assertThat(passes(row("a", "a:q:1"), row("b", "b:q:2"))).isTrue();
  }

  @Test
  void everyOtherAnswerFails() {
    assertThat(passes()).isFalse();
    assertThat(passes(row("b", "b:q:2"))).isFalse();
    assertThat(passes(row("a", "a:q:1"), row("a", "a:q:1"))).isFalse();
    assertThat(passes(row("a", "a:q:1"), row("b", "a:q:1"))).isFalse();
    assertThat(passes(row("a", "a:q:1"), row("b", "b:q:2"), row("c", "c:q:3"))).isFalse();
  }

  private static boolean passes(Row... rows) {
    return ScanCheck.passes(copyFromUtf8("a"), 2, List.of(rows));
  }

  private static Row row(String key, String value) {
    return new Row(
        copyFromUtf8(key), List.of(new Cell("f", copyFromUtf8("q"), 1, copyFromUtf8(value))));
  }
}
