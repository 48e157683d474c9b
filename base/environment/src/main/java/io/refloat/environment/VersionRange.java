package io.refloat.environment;

/** The cluster versions at which a build can be a node, both ends included. */
public record VersionRange(ClusterVersion oldest, ClusterVersion newest) {
  public static final VersionRange OF_THIS_BUILD =
      new VersionRange(ClusterVersion.OLDEST_RUNNING, ClusterVersion.NEWEST);

  public static VersionRange of(int oldest, int newest) {
    return new VersionRange(new ClusterVersion(oldest), new ClusterVersion(newest));
  }

  public boolean contains(ClusterVersion version) {
    return !oldest.isAfter(version) && !version.isAfter(newest);
  }

  /** What to tell a user about {@code who}, whose build this is, if it lacks {@code active}. */
  public String mismatch(String who, ClusterVersion active) {
    boolean tooOld = active.isAfter(newest);
    return "%s is too %s: it supports cluster version %s, and the cluster is at %s. %s"
        .formatted(
            who,
            tooOld ? "old" : "new",
            this,
            active,
            tooOld
                ? "Give it a newer build"
                : "Upgrade the cluster first (see docs/operating/upgrading.md)");
  }

  @Override
  public String toString() {
    return oldest.equals(newest) ? oldest.toString() : oldest + " to " + newest;
  }
}
