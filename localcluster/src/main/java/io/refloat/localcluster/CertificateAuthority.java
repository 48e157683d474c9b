package io.refloat.localcluster;

import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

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

  /** Certificates are valid from this long ago, for machines whose clocks are behind. */
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  private static final String OWN_FOLDER = "authority";
  private static final Pattern NAME = Pattern.compile("\\w[\\w.@-]{0,63}");
  private static final Pattern HOST = Pattern.compile("(\\*\\.)?[\\w.-]{1,253}");
  private static final List<String> LOOPBACK = List.of("localhost", Node.LOOPBACK);

  /** Makes a new authority, and a holder for each role that is named after it. */
  public static CertificateAuthority create(Path root, List<String> hosts, Duration validity)
      throws IOException {
    var authority = new CertificateAuthority(root);
    if (Files.exists(authority.ownCertificate())) {
      throw new IllegalStateException(root + " holds an authority already, which is left as it is");
    }
    namesOf(hosts);
    try {
      authority.signItself();
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make an authority: " + e, e);
    }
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
    try {
      KeyPair keys = newKeys();
      String certificate = certify(holder, keys.getPublic(), hosts, validity);
      write(folder.resolve(TlsFiles.AUTHORITIES), Files.readString(ownCertificate()));
      write(folder.resolve(TlsFiles.KEY), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
      write(folder.resolve(TlsFiles.CERTIFICATE), certificate);
      return folder;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate: " + e, e);
    }
  }

  private void signItself()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    // Two authorities of one name could not be trusted side by side by every TLS library.
    var name = new X500Principal("CN=Refloat authority " + serialNumber().toString(36));
    var draft =
        draft(name, name, keys.getPublic(), OWN_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    write(ownKey(), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    write(ownCertificate(), signed(draft, keys.getPrivate()));
  }

  private String certify(
      CertificateHolder holder, PublicKey key, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509Certificate own = TlsFiles.readCertificates(ownCertificate()).getFirst();
    var subject = new X500Principal("CN=" + holder.name() + ", OU=" + holder.role().unit());
    var draft =
        draft(own.getSubjectX500Principal(), subject, key, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getPublicKey()));
    var purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
    if (holder.role() == AccessRole.NODE) {
      purposes.add(KeyPurposeId.id_kp_serverAuth);
      draft.addExtension(Extension.subjectAlternativeName, false, namesOf(hosts));
    }
    var usage = new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new));
    draft.addExtension(Extension.extendedKeyUsage, false, usage);
    return signed(draft, TlsFiles.readKey(ownKey()));
  }

  private static GeneralNames namesOf(List<String> hosts) {
    var all = new ArrayList<>(List.of(TlsCredentials.NODE_HOST_NAME));
    all.addAll(LOOPBACK);
    all.addAll(hosts);
    var names = new ArrayList<GeneralName>();
    for (String host : all) {
      boolean numeric = IPAddress.isValid(host);
      require(numeric || HOST.matcher(host).matches(), "'" + host + "' is not a host's name");
      names.add(new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    return new GeneralNames(names.toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Date from = Date.from(Instant.now().minus(CLOCK_SLACK));
    Date until = Date.from(Instant.now().plus(validity));
    return new JcaX509v3CertificateBuilder(issuer, serialNumber(), from, until, subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static String signed(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    return pem("CERTIFICATE", draft.build(signer).getEncoded());
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static BigInteger serialNumber() {
    return new BigInteger(96, new SecureRandom()).add(BigInteger.ONE);
  }

  private static String pem(String kind, byte[] der) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(kind, lines, kind);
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

  private Path ownKey() {
    return root.resolve(OWN_FOLDER).resolve("ca.key");
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
