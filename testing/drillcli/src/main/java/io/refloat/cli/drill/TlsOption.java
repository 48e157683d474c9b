package io.refloat.cli.drill;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.ProcessCredentials;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** {@code --tls}, for a drill that starts its own cluster. */
final class TlsOption {
  /**
   * Off by default. It puts handshakes and roles under the faults of a drill. It is off because it
   * adds 0.2 to 0.6 s to a blackout, and the recorded figures are without it. Turn it on after a
   * change to connections, and before a release. See journal/decisions/security.md.
   */
  @Option(
      names = "--tls",
      description = "Use mutual TLS on every connection, with throwaway certificates.")
  boolean wanted;

  /**
   * Makes this process a node of a new authority, as a drill inspects servers and storage. A
   * throwaway cluster takes the credentials of the process that makes it.
   */
  Closeable apply(Path scratch) throws IOException {
    if (!wanted) {
      return () -> {};
    }
    Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "refloat-tls-");
    var authority =
        CertificateAuthority.create(folder, List.of(), CertificateAuthority.USUAL_VALIDITY);
    ProcessCredentials.use(Optional.of(authority.folderOf(AccessRole.NODE)));
    return () -> MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
