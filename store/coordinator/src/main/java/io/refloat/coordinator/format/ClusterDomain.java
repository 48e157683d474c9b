package io.refloat.coordinator.format;

import com.google.common.collect.Lists;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ShardPrefetch;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.environment.VersionRange;
import io.refloat.procedure.Codec;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Waker;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** The cluster's state, as the procedure engine needs to know it. */
public final class ClusterDomain implements Domain<ClusterState, ClusterChange, Effect> {
  private static final int PREFETCHED_CHANGES = 128;

  /** Only written, so that the compiler keeps the reads. */
  long prefetched;

  private final ChangeCodec changes = new ChangeCodec();
  private final ProcedureCodec procedures;
  private final VersionRange supported;
  private final ClusterVersion firstVersion;

  public ClusterDomain() {
    this(VersionRange.OF_THIS_BUILD);
  }

  /** Reads no further than where a version that it lacks becomes active. */
  public ClusterDomain(VersionRange supported) {
    this(supported, ClusterVersion.NEWEST);
  }

  /** The same, for a coordinator that would begin a new cluster at {@code firstVersion}. */
  public ClusterDomain(VersionRange supported, ClusterVersion firstVersion) {
    this.firstVersion = firstVersion;
    this.supported = supported;
    this.procedures = new ProcedureCodec(supported);
  }

  @Override
  public ClusterState emptyState() {
    return new ClusterState();
  }

  @Override
  public void apply(ClusterState state, ClusterChange change, Waker waker) {
    state.apply(change, waker);
    requireReadable(state);
  }

  @Override
  public void replay(ClusterState state, List<ClusterChange> all) {
    for (List<ClusterChange> some : Lists.partition(all, PREFETCHED_CHANGES)) {
      prefetched = ShardPrefetch.of(some, state);
      Domain.super.replay(state, some);
    }
  }

  @Override
  public Codec<ClusterChange> changeCodec() {
    return changes;
  }

  @Override
  public Codec<Procedure<ClusterState, ClusterChange, Effect>> procedureCodec() {
    return procedures;
  }

  @Override
  public void writeSnapshot(ClusterState state, OutputStream out) {
    StateEncoder.toStream(out, encoder -> ClusterImageFormat.write(encoder, state.image()));
  }

  @Override
  public ClusterState readSnapshot(InputStream in) {
    var state = new ClusterState(ClusterImageFormat.read(new StateDecoder(in)));
    requireReadable(state);
    return state;
  }

  @Override
  public boolean mayTwinLog(ClusterState state) {
    return state.isNew() ? firstVersion.allows(Feature.TWIN_LOG) : state.allows(Feature.TWIN_LOG);
  }

  private void requireReadable(ClusterState state) {
    ClusterVersion active = state.version().active();
    if (active.isAfter(supported.newest())) {
      throw new IllegalStateException(supported.mismatch("this coordinator", active));
    }
  }
}
