package io.refloat.fileservice.catalog.state;

import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.files.AdvanceGenerationRequest;
import io.refloat.protocol.files.group.Command;
import java.util.List;
import java.util.stream.LongStream;

/** The counter by which the file service's nodes know the cluster's active version. */
public final class VersionCounter {
  public static final String NAME = "cluster-version";

  /** The version at a count of 0. */
  private static final int FIRST = 5;

  private VersionCounter() {}

  public static ClusterVersion versionAt(long count) {
    return new ClusterVersion(Math.toIntExact(FIRST + count));
  }

  /** The commands that raise it to {@code target}, in order. Repeating them changes nothing. */
  public static List<Command.Builder> risesTo(ClusterVersion target, CatalogState state) {
    return LongStream.range(state.generation(NAME), target.number() - FIRST)
        .mapToObj(it -> AdvanceGenerationRequest.newBuilder().setCounter(NAME).setExpected(it))
        .map(it -> Command.newBuilder().setAdvanceGeneration(it))
        .toList();
  }

  public static ClusterVersion versionIn(CatalogState state) {
    return versionAt(state.generation(NAME));
  }
}
