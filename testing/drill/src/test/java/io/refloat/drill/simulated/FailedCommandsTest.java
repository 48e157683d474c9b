package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.refloat.client.OperationRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

@Isolated("it listens to a logger that all tests share")
class FailedCommandsTest {
  @Test
  void manyCallsThatOneServerLeavesUnansweredAreOneLineOfTheLog() {
    var heard = new ListAppender<ILoggingEvent>();
    var logger = (Logger) LoggerFactory.getLogger("io.refloat.coordinator.assignment");
    heard.start();
    logger.addAppender(heard);
    try {
      PlainCluster.run(
          cluster -> {
            cluster.create("t", 30);
            cluster.sleep(ofSeconds(5));
            var admin = cluster.client.admin();
            var shards = admin.shards("t");
            cluster.simulation.links().ignore("coordinator", "server-1");
            for (var shard : shards) {
              if (requireNonNull(shard.server()).getName().equals("server-1")) {
                admin.submit(OperationRequest.moveShard("t", shard.start(), "server-2"));
                cluster.sleep(ofMillis(20));
              }
            }
            cluster.sleep(ofSeconds(4));
          });
    } finally {
      logger.detachAppender(heard);
    }

    assertThat(heard.list)
        .map(ILoggingEvent::getFormattedMessage)
        .filteredOn(line -> line.contains("kind=FLUSH"))
        .hasSize(1);
  }
}
