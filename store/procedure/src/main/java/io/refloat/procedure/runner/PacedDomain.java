package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.Codec;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Waker;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;

/**
 * A domain that builds a state at half speed, for the one thread that makes snapshots. All that it
 * allocates survives, so at full speed the collector stops the process for most of the time, and a
 * standby takes it for starved. See journal/bugs/large-snapshot-cost-the-coordinator-its-term.md.
 */
final class PacedDomain<S, C, E> implements Domain<S, C, E> {
  private static final Duration WORK_BETWEEN_RESTS = Duration.ofMillis(100);

  private final Domain<S, C, E> domain;
  private final Environment environment;
  private long workedNanos;

  PacedDomain(Domain<S, C, E> domain, Environment environment) {
    this.domain = domain;
    this.environment = environment;
  }

  @Override
  public void replay(S state, List<C> changes) {
    long start = environment.nanos();
    domain.replay(state, changes);
    restAfterWorkSince(start);
  }

  @Override
  public S readSnapshot(InputStream in) throws IOException {
    return domain.readSnapshot(
        new FilterInputStream(in) {
          // Waiting for storage is no work.
          private long resumedNanos = environment.nanos();

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            restAfterWorkSince(resumedNanos);
            int read = super.read(into, offset, length);
            resumedNanos = environment.nanos();
            return read;
          }
        });
  }

  private void restAfterWorkSince(long startNanos) {
    workedNanos += environment.nanos() - startNanos;
    if (workedNanos >= WORK_BETWEEN_RESTS.toNanos()) {
      try {
        environment.sleep(Duration.ofNanos(workedNanos));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt(); // the next call to storage ends the snapshot
      }
      workedNanos = 0;
    }
  }

  @Override
  public S emptyState() {
    return domain.emptyState();
  }

  @Override
  public void apply(S state, C change, Waker waker) {
    domain.apply(state, change, waker);
  }

  @Override
  public Codec<C> changeCodec() {
    return domain.changeCodec();
  }

  @Override
  public Codec<Procedure<S, C, E>> procedureCodec() {
    return domain.procedureCodec();
  }

  @Override
  public void writeSnapshot(S state, OutputStream out) throws IOException {
    domain.writeSnapshot(state, out);
  }

  @Override
  public boolean mayTwinLog(S state) {
    return domain.mayTwinLog(state);
  }
}
