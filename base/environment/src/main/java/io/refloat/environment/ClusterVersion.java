package io.refloat.environment;

/**
 * One number for all that a cluster's nodes store and send to each other. Code asks a {@link
 * VersionGate} before it writes or sends what a version introduced, and never before it reads it.
 * docs/internals/formats.md says how to add one.
 */
public record ClusterVersion(int number) implements Comparable<ClusterVersion> {
  /** The release eca08f7b, whose data every build reads. On HDFS its mark was 4, so none is 4. */
  public static final ClusterVersion OLDEST_STORED = new ClusterVersion(3);

  /** From this one on, a cluster is upgraded without stopping. */
  public static final ClusterVersion ROLLING_UPGRADES = new ClusterVersion(5);

  /** docs/internals/formats.md lists what this adds. */
  public static final ClusterVersion V6 = new ClusterVersion(6);

  /** docs/internals/formats.md lists what this adds. */
  public static final ClusterVersion V7 = new ClusterVersion(7);

  /** docs/internals/formats.md lists what this adds. */
  public static final ClusterVersion V8 = new ClusterVersion(8);

  /** docs/internals/formats.md lists what this adds. */
  public static final ClusterVersion V9 = new ClusterVersion(9);

  /** docs/internals/formats.md lists what this adds. */
  public static final ClusterVersion V10 = new ClusterVersion(10);

  /** The newest that this build supports. */
  public static final ClusterVersion NEWEST = new ClusterVersion(11);

  public boolean allows(Feature feature) {
    return number >= feature.since().number;
  }

  public boolean isAfter(ClusterVersion other) {
    return number > other.number;
  }

  public ClusterVersion max(ClusterVersion other) {
    return isAfter(other) ? this : other;
  }

  @Override
  public int compareTo(ClusterVersion other) {
    return Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return Integer.toString(number);
  }
}
