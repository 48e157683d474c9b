package io.refloat.localcluster;

import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Makes a cluster's certificates, in a folder.
 *
 * <pre>
 * authority/ca.crt   the authority's certificate, then any others that are to be trusted
 * authority/ca.key   which no node or client needs
 * NAME/              the {@link TlsFiles} of one holder
 * </pre>
 */
public record CertificateAuthority(Path root) {
  public static final Duration USUAL_VALIDITY = Duration.ofDays(730);

  private static final Duration OWN_VALIDITY = Duration.ofDays(3_650);

  private static final String OWN_FOLDER = "authority";
  private static final Pattern NAME = Pattern.compile("\\w[\\w.@-]{0,63}");

  /** Makes a new authority, and a holder for each role that is named after it. */
  public static CertificateAuthority create(Path root, List<String> hosts, Duration validity)
      throws IOException {
    var authority = new CertificateAuthority(root);
    if (Files.exists(authority.ownCertificate())) {
      throw new IllegalStateException(root + " holds an authority already, which is left as it is");
    }
    CertificateSigner.requireValid(hosts);
    CertificateSigner.Signed own = CertificateSigner.authority(OWN_VALIDITY);
    write(authority.ownKey(), own.key());
    write(authority.ownCertificate(), own.certificate());
    for (AccessRole role : AccessRole.values()) {
      var holder = new CertificateHolder(role.label(), role);
      authority.issue(holder, role == AccessRole.NODE ? hosts : List.of(), validity);
    }
    return authority;
  }

  /** The folder that {@link #create} makes for {@code role}. */
  public Path folderOf(AccessRole role) {
    return root.resolve(role.label());
  }

  /**
   * Gives {@code holder} a new key and certificate, in place of any before, and returns its folder.
   *
   * @param hosts a node's host names or addresses, which only HTTP clients check
   */
  public Path issue(CertificateHolder holder, List<String> hosts, Duration validity)
      throws IOException {
    require(
        NAME.matcher(holder.name()).matches() && !holder.name().equalsIgnoreCase(OWN_FOLDER),
        "a name has up to 64 letters, digits and '_.@-', and is not '" + OWN_FOLDER + "'");
    require(hosts.isEmpty() || holder.role() == AccessRole.NODE, "only nodes have hosts");
    Path folder = root.resolve(holder.name());
    var signer =
        new CertificateSigner(
            TlsFiles.readCertificates(ownCertificate()).getFirst(), TlsFiles.readKey(ownKey()));
    CertificateSigner.Signed signed = signer.sign(holder, hosts, validity);
    write(folder.resolve(TlsFiles.AUTHORITIES), Files.readString(ownCertificate()));
    write(folder.resolve(TlsFiles.KEY), signed.key());
    write(folder.resolve(TlsFiles.CERTIFICATE), signed.certificate());
    return folder;
  }

  /** Whole or not at all, and from its first byte for its owner's eyes only. */
  private static void write(Path file, String text) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path draft = Files.createTempFile(folder, ".", ".draft", ownerOnly);
    Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path ownCertificate() {
    return root.resolve(OWN_FOLDER).resolve(TlsFiles.AUTHORITIES);
  }

  Path ownKey() {
    return root.resolve(OWN_FOLDER).resolve("ca.key");
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
