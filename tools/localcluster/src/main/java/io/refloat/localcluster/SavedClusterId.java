package io.refloat.localcluster;

import io.refloat.protocol.ClusterAddress;
import io.refloat.protocol.ClusterBinding;
import io.refloat.protocol.text.TextLines;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of one line, by which a machine or a local cluster's folder remembers its cluster. */
public record SavedClusterId(Path file) {
  private static final Logger log = LoggerFactory.getLogger(SavedClusterId.class);

  /** {@link ClusterBinding#UNKNOWN} if there is no such file yet, or it is damaged. */
  public long read() {
    try {
      return ClusterAddress.parseId(String.join(" ", TextLines.of(file).parseAll(line -> line)));
    } catch (NoSuchFileException _) {
      return ClusterBinding.UNKNOWN;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (IllegalArgumentException e) {
      log.warn("{} is damaged, so the id is learned anew: {}", file, e.getMessage());
      return ClusterBinding.UNKNOWN;
    }
  }

  /**
   * The id that is saved or {@code named}, either of which may be unknown. They must not differ.
   */
  public long agreeingWith(long named) {
    long saved = read();
    if (saved != ClusterBinding.UNKNOWN && named != ClusterBinding.UNKNOWN && saved != named) {
      throw new IllegalStateException(
          "%s names cluster %d, not %d; delete it if this machine is to change clusters"
              .formatted(file, saved, named));
    }
    return saved == ClusterBinding.UNKNOWN ? named : saved;
  }

  /** Whole or not at all. The nodes of one machine may all do this at once. */
  public void save(long id) throws IOException {
    if (id != ClusterBinding.UNKNOWN && id != read()) {
      Path draft = Path.of(file + "." + ProcessHandle.current().pid() + ".draft");
      try {
        ClusterFolder.sync(Files.writeString(draft, id + "\n"));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
      ClusterFolder.sync(file.toAbsolutePath().resolveSibling("."));
    }
  }
}
