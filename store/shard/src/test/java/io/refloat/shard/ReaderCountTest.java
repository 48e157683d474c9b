package io.refloat.shard;

import io.refloat.shard.fixture.Background;
import org.junit.jupiter.api.Test;

class ReaderCountTest {
  @Test
  void aDrainAlsoWaitsForTheReadsThatAnEarlierOneWaitsFor() throws Exception {
    var first = new ReaderCount();
    first.enter();
    Background<Void> earlier = Background.run(first::drain);
    Background<Void> later = Background.run(first.next()::drain);
    later.awaitBlocked();

    first.leave();

    earlier.result();
    later.result();
  }
}
