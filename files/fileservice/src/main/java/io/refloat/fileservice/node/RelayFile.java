package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers that last offered to relay for this node. Nobody calls a node that has restarted at a
 * new address until the catalog has heard of that, so across a cut it must know a relay already.
 * They are only hints: the file is never synced, and may be lost or damaged. Thread-safe.
 */
final class RelayFile {
  private static final Logger log = LoggerFactory.getLogger(RelayFile.class);

  private final Path file;
  private final Environment environment;

  // Guarded by this. There is one writer at most, so that a hung disk piles up no threads.
  private @Nullable List<Address> unwritten;
  private boolean writing;

  RelayFile(Path folder, Environment environment) {
    this.file = folder.resolve("relays");
    this.environment = environment;
  }

  List<Address> read() {
    try {
      return Files.readAllLines(file).stream().map(Address::parse).toList();
    } catch (IOException | IllegalArgumentException e) {
      return List.of();
    }
  }

  /** Never blocks. */
  synchronized void save(List<Address> relays) {
    unwritten = relays;
    if (!writing) {
      writing = true;
      environment.startDedicated("save-relays", this::writeAll);
    }
  }

  private void writeAll() {
    for (List<Address> relays = take(); relays != null; relays = take()) {
      try {
        Files.write(file, relays.stream().map(Address::toString).toList());
      } catch (IOException e) {
        log.debug("Cannot write {}", file, e);
      }
    }
  }

  private synchronized @Nullable List<Address> take() {
    List<Address> relays = unwritten;
    unwritten = null;
    writing = relays != null;
    return relays;
  }
}
