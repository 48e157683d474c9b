package io.refloat.protocol;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Longs;
import java.util.List;

/**
 * Where a cluster is and which it is: {@code ID@HOST:PORT,HOST:PORT,...}. With the id, a
 * coordinator of any other cluster is refused, even if it is the only one that answers.
 *
 * @param id {@link ClusterBinding#UNKNOWN} for whichever cluster the coordinators agree on
 */
public record ClusterAddress(long id, List<Address> coordinators) {
  public static final String LABEL = "[ID@]HOST:PORT,...";

  public ClusterAddress {
    coordinators = List.copyOf(coordinators);
  }

  /** The id and its {@code @} may be left out. */
  public static ClusterAddress parse(String text) {
    int at = text.indexOf('@');
    return new ClusterAddress(
        at < 0 ? ClusterBinding.UNKNOWN : parseId(text.substring(0, at)),
        Address.parseAll(text.substring(at + 1)));
  }

  /** Refuses what would name no cluster, such as a variable that was not set. */
  public static long parseId(String text) {
    Long id = Longs.tryParse(text.strip());
    if (id == null || id == ClusterBinding.UNKNOWN) {
      throw new IllegalArgumentException(
          "'%.40s' is not a cluster's id; 'refloat status' shows that".formatted(text));
    }
    return id;
  }

  @Override
  public String toString() {
    String prefix = id == ClusterBinding.UNKNOWN ? "" : id + "@";
    return coordinators.stream().map(Address::toString).collect(joining(",", prefix, ""));
  }
}
