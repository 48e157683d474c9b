package io.refloat.coordinator.shardmap;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.admin.WatchMapsReply;
import io.refloat.protocol.admin.WatchMapsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchSessionsTest {
  /** As on a heap of 256 MB. */
  private static final int CAPACITY = 128 << 10;

  private static final int WATCHES = 1_000;

  @Test
  void answersThatWouldFillTheHeapAreRefusedUntilOthersHaveBeenTaken() {
    var megabyte =
        WatchMapReply.newBuilder().addPages(ByteString.copyFrom(new byte[1 << 20])).build();
    var sessions =
        new WatchSessions((_, _) -> completedFuture(megabyte), Environment.system(), CAPACITY);

    assertThat(answersKept(sessions, 1)).isBetween(8, 32);
    assertThat(answersKept(sessions, 2)).isBetween(8, 32);
  }

  @Test
  void aWatchKeepsNoUnknownField() {
    var kept = new ArrayList<WatchMapRequest>();
    var sessions =
        new WatchSessions(
            (request, _) -> {
              kept.add(request);
              return new CompletableFuture<>();
            },
            Environment.system(),
            CAPACITY);
    var padding =
        UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    var watch = WatchMapRequest.newBuilder().setTable("t");
    watch.getFromBuilder().setPage(1);
    WatchMapRequest plain = watch.build();
    watch.setUnknownFields(padding).getFromBuilder().setUnknownFields(padding);

    sessions
        .answer(
            WatchMapsRequest.newBuilder().setOpens(true).putWatches(1, watch.build()).build(),
            Duration.ZERO)
        .join();

    assertThat(kept).containsExactly(plain);
  }

  private static int answersKept(WatchSessions sessions, long session) {
    var request = WatchMapsRequest.newBuilder().setSession(session).setOpens(true);
    for (int number = 0; number < WATCHES; number++) {
      request.putWatches(number, WatchMapRequest.getDefaultInstance());
    }
    int answers = 0;
    WatchMapsReply reply;
    do {
      reply = sessions.answer(request.build(), Duration.ZERO).join();
      answers += reply.getAnswersCount();
      request.clearWatches().clearOpens();
    } while (reply.getAnswered() < WATCHES && !reply.getForgotten());
    return answers;
  }
}
