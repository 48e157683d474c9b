package io.refloat.coordinator.format;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Codec;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Waker;
import java.io.InputStream;
import java.io.OutputStream;

/** The cluster's state, as the procedure engine needs to know it. */
public final class ClusterDomain implements Domain<ClusterState, Change, Effect> {
  private final ChangeCodec changes = new ChangeCodec();
  private final ProcedureCodec procedures = new ProcedureCodec();

  @Override
  public ClusterState emptyState() {
    return new ClusterState();
  }

  @Override
  public void apply(ClusterState state, Change change, Waker waker) {
    state.apply(change, waker);
  }

  @Override
  public Codec<Change> changeCodec() {
    return changes;
  }

  @Override
  public Codec<Procedure<ClusterState, Change, Effect>> procedureCodec() {
    return procedures;
  }

  @Override
  public void writeSnapshot(ClusterState state, OutputStream out) {
    Encoder.toStream(out, encoder -> SnapshotFormat.write(encoder, state.image()));
  }

  @Override
  public ClusterState readSnapshot(InputStream in) {
    return new ClusterState(SnapshotFormat.read(new Decoder(in)));
  }
}
