package io.refloat.cli.catalog;

import io.refloat.cli.frame.ByteSizes;
import io.refloat.cli.frame.Durations;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.RepairStatus;
import java.time.Duration;
import java.util.List;

/**
 * What repair has left to do, and how fast it goes. {@code RepairStatus} in {@code
 * catalog_admin.proto} explains the fields.
 */
public record RepairReport(
    long copiesMissing,
    long bytesMissing,
    long singleCopy,
    long unreadable,
    long lost,
    List<String> firstLost,
    long bytesPerSecond,
    long bytesToMove,
    boolean surveying,
    Settings settings) {

  /** What {@code refloat repair set} changes. */
  public record Settings(
      long minBytesPerSecond, long maxBytesPerSecond, double waitS, boolean balance) {
    static Settings of(RepairSettings settings) {
      return new Settings(
          settings.getMinBytesPerSecond(),
          settings.getMaxBytesPerSecond(),
          settings.getWaitMillis() / 1e3,
          settings.getBalance());
    }

    String text() {
      return "Each file node takes in %s to %s a second, as its load allows. A dead one is waited for %s. Balancing is %s."
          .formatted(
              ByteSizes.format(minBytesPerSecond),
              ByteSizes.format(maxBytesPerSecond),
              Durations.format(Duration.ofMillis(Math.round(waitS * 1e3))),
              balance ? "on" : "off");
    }
  }

  public static RepairReport of(CatalogStatus status) {
    RepairStatus repair = status.getRepair();
    return new RepairReport(
        repair.getCopiesMissing(),
        repair.getBytesMissing(),
        repair.getSingleCopy(),
        repair.getUnreadable(),
        repair.getLost(),
        List.copyOf(repair.getFirstLostList()),
        repair.getBytesPerSecond(),
        repair.getBytesToMove(),
        status.getSurveying(),
        Settings.of(repair.getSettings()));
  }

  private String balancingText() {
    return bytesToMove == 0
        ? ""
        : " To even out the disks, %s are to be moved, at %s a second."
            .formatted(ByteSizes.format(bytesToMove), ByteSizes.format(bytesPerSecond));
  }

  public String text() {
    return lost == 0
        ? progressText()
        : "%s\nLOST unless a dead file node returns: %d files or parts of logs, such as %s."
            .formatted(progressText(), lost, String.join(", ", firstLost));
  }

  private String progressText() {
    if (copiesMissing == 0) {
      return "Repair: no copy is "
          + (surveying ? "known to be missing." : "missing.")
          + balancingText();
    }
    return "Repair: %s%d copies (%s) are missing, and %s a second are being made.%s%s"
        .formatted(
            surveying ? "at least " : "",
            copiesMissing,
            ByteSizes.format(bytesMissing),
            ByteSizes.format(bytesPerSecond),
            singleCopy == 0 ? "" : " Down to one copy: " + singleCopy + ".",
            unreadable == 0 ? "" : " With NO good copy on a live node: " + unreadable + ".");
  }
}
