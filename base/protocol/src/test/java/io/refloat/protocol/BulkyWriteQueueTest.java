package io.refloat.protocol;

import static io.refloat.protocol.BulkyWriteQueue.CHECKED_EVERY;
import static io.refloat.protocol.BulkyWriteQueue.CHECKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The room is 100 bytes and the buffers 200, and a caller waits for one step of time. */
class BulkyWriteQueueTest {
  private final SteppedTime time = new SteppedTime(CHECKED_EVERY);
  private final BulkyWriteQueue queue = new BulkyWriteQueue(100, 200, time);
  private final List<String> went = new ArrayList<>();

  @Test
  void aConnectionThatIsAnsweredGoesBehindAllWhoWait() {
    Call first = new Call("a", 100);
    Call again = new Call("a", 100);
    List<Call> others = Stream.of("b", "c", "d").map(it -> new Call(it, 100)).toList();
    first.turn.end(false);
    again.turn.end(false);
    new Call("a", 100);
    others.forEach(it -> it.turn.end(false));

    assertThat(went).containsExactly("a", "a", "b", "c", "d", "a");
  }

  @Test
  void smallerWritesShareTheRoomButDoNotPassALargerOne() {
    List<Call> small = List.of(new Call("a", 40), new Call("b", 40));
    new Call("large", 500);
    new Call("c", 10);
    assertThat(went).containsExactly("a", "b");

    small.forEach(it -> it.turn.end(false));
    assertThat(went).containsExactly("a", "b", "large");
  }

  @Test
  void oneWhoAsksAgainHasKeptItsPlaceAndNobodyWaitsForItMeanwhile() {
    Call first = new Call("a", 100);
    Call old = new Call("old", 100);
    time.step();
    assertThat(old.mustAskAgain).isTrue();
    Call passing = new Call("b", 100);
    new Call("c", 100);
    first.turn.end(false);

    new Call("old", 100);
    passing.turn.end(false);

    assertThat(went).containsExactly("a", "b", "old");
  }

  @Test
  void aWriteThatLacksRoomFurtherInGoesNextAndAlone() {
    Call unlucky = new Call("unlucky", 10);
    Call beside = new Call("a", 90);
    new Call("b", 50);
    unlucky.turn.end(true);
    new Call("unlucky", 10);
    assertThat(went).containsExactly("unlucky", "a");

    beside.turn.end(false);
    assertThat(went).containsExactly("unlucky", "a", "unlucky");
  }

  @Test
  void aCallerThatIsAlwaysRefusedKeepsNobodyOut() {
    Call hostile = new Call("hostile", 100);
    new Call("honest", 100);
    for (int i = 0; i < 2; i++) {
      Call next = new Call("hostile", 100);
      hostile.turn.end(true);
      hostile = next;
    }

    assertThat(went).containsExactly("hostile", "hostile", "honest");
  }

  @Test
  void aTurnThatNoBytesFollowEndsAtTheFirstCheck() {
    new Call("silent", 100).arrived = 0;
    time.step();
    new Call("honest", 100);

    assertThat(went).containsExactly("silent", "honest");
  }

  @Test
  void aHandlerKeepsTheTurnAfterItsFirstReplyButNotForEver() {
    Call first = new Call("a", 100);
    Runnable done = first.turn.keep();
    first.turn.end(false);
    Call stuck = new Call("stuck", 100);
    assertThat(went).containsExactly("a");
    done.run();
    stuck.turn.keep();
    stuck.turn.end(false);

    IntStream.range(1, CHECKS).forEach(check -> time.step());
    new Call("b", 100);
    assertThat(went).containsExactly("a", "stuck");
    time.step();
    assertThat(went).containsExactly("a", "stuck", "b");
  }

  @Test
  void aSlowUploadLeavesTheRoomToOthersUntilItIsWhole() {
    Call slow = new Call("slow", 100);
    slow.arrived = 10;
    time.step();
    new Call("quick", 100).turn.end(false);
    assertThat(went).containsExactly("slow", "quick");

    slow.arrived = 100;
    time.step();
    new Call("later", 100);
    assertThat(went).containsExactly("slow", "quick");
    slow.turn.end(false);
    assertThat(went).containsExactly("slow", "quick", "later");
  }

  @Test
  void onlySlowConnectionsWaitForTheBuffersThatSlowUploadsFill() {
    Call first = uploadSlowly("a");
    uploadSlowly("b");
    new Call("b", 100);
    new Call("quick", 100).turn.end(false);
    assertThat(went).containsExactly("a", "b", "quick");

    first.turn.end(false);
    assertThat(went).containsExactly("a", "b", "quick", "b");
  }

  @Test
  void aConnectionIsSlowNoLongerAfterOneQuickUpload() {
    uploadSlowly("a").turn.end(false);
    new Call("a", 100).turn.end(false);
    uploadSlowly("b");
    uploadSlowly("c");
    new Call("a", 100);

    assertThat(went).containsExactly("a", "a", "b", "c", "a");
  }

  private Call uploadSlowly(String connection) {
    Call call = new Call(connection, 100);
    call.arrived = 20;
    time.step();
    return call;
  }

  private final class Call implements BulkyWriteQueue.Waiter {
    final BulkyWriteQueue.Turn turn;
    final String connection;
    long arrived;
    boolean mustAskAgain;

    Call(String connection, int bytes) {
      this.connection = connection;
      arrived = bytes;
      turn = queue.turnOf(connection, bytes, this);
      turn.waitFor(CHECKED_EVERY);
    }

    @Override
    public void goAhead() {
      went.add(connection);
    }

    @Override
    public void askAgain() {
      mustAskAgain = true;
    }

    @Override
    public long arrivedBytes() {
      return arrived;
    }
  }
}
