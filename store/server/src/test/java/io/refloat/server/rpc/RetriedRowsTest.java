package io.refloat.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Condition;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Put;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Every change is sent and arrives a minute after its shard has opened. */
class RetriedRowsTest {
  private static final long NOW = Duration.ofMinutes(1).toNanos();
  private static final RetriedRows.Times TIMES = new RetriedRows.Times(NOW, NOW, 0);

  private final RetriedRows rows = new RetriedRows();

  /** A gateway joins a batch's entries of one row, and a retry may bring only some of them. */
  @Test
  void aRetryKeepsOutAChangeOfWhichItRepeatsAPart() {
    assertThat(begins(retry("r").addMutations(put("a", 1)))).isTrue();

    assertThat(begins(waited("r", 3).addMutations(put("b", 2)).addMutations(put("a", 1))))
        .isFalse();
  }

  @Test
  void aRetryThatRestsOnAReadKeepsOutWhateverAnEarlierReadLedTo() {
    Condition unchanged = Condition.getDefaultInstance();
    assertThat(begins(retry("r").setCondition(unchanged).addMutations(put("a", 1)))).isTrue();

    assertThat(begins(waited("r", 3).setCondition(unchanged).addMutations(put("b", 1)))).isFalse();
  }

  @Test
  void aRetryKeepsOutOnlyOlderChangesToItsRow() {
    assertThat(begins(retry("r"))).isTrue();

    assertThat(begins(waited("r", 3))).isFalse();
    assertThat(begins(waited("r", 1))).isTrue();
    assertThat(begins(waited("other", 3))).isTrue();
    assertThat(begins(waited("r", 3).clearWaitedMicrosAgo())).isTrue();
  }

  @Test
  void oneThatHasBeenForgottenStillDoes() {
    for (int row = 0; row <= RetriedRows.MOST_ROWS; row++) {
      assertThat(begins(retry("r" + row))).isTrue();
    }

    assertThat(begins(waited("r0", 3))).isFalse();
    assertThat(begins(waited("r0", 1))).isTrue();
  }

  @Test
  void aRetryDoesNotPassAChangeThatIsJustBeginning() {
    assertThat(rows.unlessOvertaken(waited("r", 3).build(), TIMES, () -> begins(retry("r"))))
        .isFalse();

    assertThat(begins(retry("r"))).isTrue();
  }

  private static Mutation.Builder put(String value, long micros) {
    return Mutation.newBuilder()
        .setPut(
            Put.newBuilder().setValue(ByteString.copyFromUtf8(value)).setTimestampMicros(micros));
  }

  private boolean begins(Change.Builder change) {
    return rows.unlessOvertaken(change.build(), TIMES, () -> true) != null;
  }

  private static Change.Builder waited(String row, int secondsAgo) {
    return Change.newBuilder()
        .setRow(ByteString.copyFromUtf8(row))
        .setWaitedMicrosAgo(secondsAgo * 1_000_000);
  }

  private static Change.Builder retry(String row) {
    return waited(row, 0).setRetriedMicrosAgo(2_000_000);
  }
}
