package io.refloat.hbase.admin;

import java.io.IOException;
import java.util.List;

/** Operations that the cluster has accepted, and carries out whether or not anybody waits. */
interface Submitted {
  /** Returns once they have completed, or throws what HBase would. */
  void await() throws IOException;

  static Submitted allOf(List<Submitted> parts) {
    return () -> {
      for (Submitted part : parts) {
        part.await();
      }
    };
  }
}
