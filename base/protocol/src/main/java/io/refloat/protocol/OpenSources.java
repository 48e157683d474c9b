package io.refloat.protocol;

import com.google.common.hash.Hashing;
import io.refloat.protocol.control.Bequest;
import io.refloat.protocol.control.Open;
import io.refloat.protocol.control.SortedFile;

/** Lets a server and a coordinator find out whether they mean the same rows, files and edits. */
public final class OpenSources {
  private OpenSources() {}

  /** Leaves out where they lie, since the same edits may be both in a log and in a handover. */
  public static long fingerprint(Open open) {
    Open.Builder sources = open.toBuilder().clearServeAfterMillis();
    sources.getFilesBuilderList().forEach(SortedFile.Builder::clearLocator);
    sources.getBequestsBuilderList().forEach(Bequest.Builder::clearDeadIncarnation);
    return Hashing.farmHashFingerprint64().hashBytes(sources.build().toByteArray()).asLong();
  }
}
