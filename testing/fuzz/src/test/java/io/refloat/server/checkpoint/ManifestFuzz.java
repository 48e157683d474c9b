package io.refloat.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.manifest.StoredManifest;
import io.refloat.server.manifest.CheckpointManifest;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.List;

/** The input as a dead server's manifest. */
public final class ManifestFuzz implements FuzzTarget {
  @Override
  public void decode(byte[] input) {
    CheckpointManifest manifest;
    try {
      manifest = CheckpointManifest.decode(ByteBuffer.wrap(input));
    } catch (CorruptDataException _) {
      return;
    }
    assertThat(CheckpointManifest.decode(ByteBuffer.wrap(manifest.encode()))).isEqualTo(manifest);
  }

  @Override
  public List<byte[]> seeds() {
    return Samples.of(StoredManifest.getDefaultInstance());
  }
}
