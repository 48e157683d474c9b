package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.protocol.control.InspectReply;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one member saw of the loss of one server. Times are on the load's clock.
 *
 * @param faultNanos the server was certainly not lost before this
 * @param probedNanos when the last probe had been sent
 * @param orphans those of its shards that this member probed
 */
record Fall(Victim victim, long faultNanos, long probedNanos, List<Orphan> orphans) {
  /** A lost server, just before the fault. */
  record Victim(
      String name, long incarnation, long unflushedBytes, long unflushedEdits, long unsplitBytes) {
    static Victim of(InspectReply server) {
      return new Victim(
          server.getName(),
          server.getIncarnation(),
          server.getUnflushedBytes(),
          server.getUnflushedEdits(),
          server.getUnsplitBytes());
    }
  }

  /**
   * One shard of a lost server.
   *
   * @param firstReadNanos what a read of a row from the log took, sent when the shard was back
   */
  record Orphan(Answers answers, @Nullable Long firstReadNanos) {
    RowRange rows() {
      return answers.rows();
    }

    long firstAnswerNanos() {
      return Math.min(answers.getNanos(), Math.min(answers.scanNanos(), answers.writeNanos()));
    }

    long backNanos() {
      return answers.outage().window().to();
    }
  }

  long lastBackNanos() {
    return orphans.stream().mapToLong(Orphan::backNanos).max().orElse(faultNanos);
  }

  Fall with(Predicate<Orphan> chosen) {
    return new Fall(victim, faultNanos, probedNanos, orphans.stream().filter(chosen).toList());
  }
}
