package io.refloat.coordinator.detection;

import io.refloat.coordinator.core.Term;
import io.refloat.environment.SilentNodes;
import io.refloat.protocol.probes.SilenceReports;
import io.refloat.protocol.silence.SilenceGrpc;
import io.refloat.protocol.silence.SilenceReport;
import java.util.concurrent.atomic.AtomicLong;

/** Tells the servers whom not to wait for. A report that is lost is not sent again. */
final class SilenceReporter {
  private final Term term;
  private final ClusterTopology topology;
  private final AtomicLong sequence = new AtomicLong();

  SilenceReporter(Term term, ClusterTopology topology) {
    this.term = term;
    this.topology = topology;
  }

  /** Returns at once. */
  void report(SilentNodes silent) {
    long number = sequence.incrementAndGet();
    term.environment().start("report-silence", () -> send(silent, number));
  }

  private void send(SilentNodes silent, long number) {
    SilenceReport report = SilenceReports.encode(silent, term.engine().generation(), number);
    for (WatchedNode server : topology.servers()) {
      if (!silent.suspected().contains(server.address().toString())) {
        term.network()
            .call(server.address(), SilenceGrpc.getReportMethod(), report, term.timeouts().late());
      }
    }
  }
}
