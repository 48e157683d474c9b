package io.refloat.protocol.security;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of every connection that is given no others: those in the folder that the system
 * property {@code refloat.tls} names, or else the variable {@code REFLOAT_TLS}. With neither, or an
 * empty name, there is no TLS. So no part of a node can forget to use them.
 */
public final class ProcessCredentials {
  public static final String PROPERTY = "refloat.tls";
  public static final String VARIABLE = "REFLOAT_TLS";

  private static @Nullable TlsCredentials loaded;

  private ProcessCredentials() {}

  public static Optional<Path> folder() {
    String name = System.getProperty(PROPERTY, System.getenv().getOrDefault(VARIABLE, ""));
    return name.isEmpty() ? Optional.empty() : Optional.of(Path.of(name).toAbsolutePath());
  }

  /** Throws {@link IllegalArgumentException} if a folder is named but cannot be used. */
  public static synchronized Optional<TlsCredentials> get() {
    Optional<Path> folder = folder();
    if (folder.isEmpty()) {
      return Optional.empty();
    }
    if (loaded == null || !loaded.folder().equals(folder.get())) {
      loaded = TlsCredentials.read(folder.get());
    }
    return Optional.of(loaded);
  }

  /** Chooses the folder, or no TLS, for the networks that are made from now on. */
  public static void use(Optional<Path> folder) {
    System.setProperty(PROPERTY, folder.map(it -> it.toAbsolutePath().toString()).orElse(""));
  }
}
