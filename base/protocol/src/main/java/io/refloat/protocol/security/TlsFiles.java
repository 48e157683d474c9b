package io.refloat.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.grpc.util.CertificateUtils;
import io.refloat.protocol.text.TextLines;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a folder of credentials holds, in PEM files that are named as Kubernetes names them.
 *
 * @param authorities whose certificates are accepted: two while one replaces the other
 * @param chain this process's own certificate, and any between it and an authority
 */
public record TlsFiles(
    List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key) {
  public static final String AUTHORITIES = "ca.crt";
  public static final String CERTIFICATE = "tls.crt";
  public static final String KEY = "tls.key";

  /** Plain text, with a name on each line. A folder need not have it. */
  public static final String REVOKED = "revoked.txt";

  // As RFC 5280 numbers them.
  private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
  private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";
  private static final int DNS_NAME = 2;

  /** Throws {@link IllegalArgumentException}, with what is wrong, unless they can be used now. */
  public static TlsFiles read(Path folder) {
    var files =
        new TlsFiles(
            readCertificates(folder.resolve(AUTHORITIES)),
            readCertificates(folder.resolve(CERTIFICATE)),
            readKey(folder.resolve(KEY)));
    X509Certificate own = files.chain.get(0);
    if (CertificateHolder.of(own).isEmpty()) {
      throw unusable(folder.resolve(CERTIFICATE), "its subject is not CN=NAME, OU=refloat-ROLE");
    }
    if (files.expiry().isBefore(Instant.now())) {
      throw unusable(folder, "a certificate expired at " + files.expiry());
    }
    return files;
  }

  public static List<X509Certificate> readCertificates(Path file) {
    List<X509Certificate> all = List.of(parse(file, CertificateUtils::getX509Certificates));
    if (all.isEmpty()) {
      throw unusable(file, "it holds no certificate");
    }
    return all;
  }

  /** Reads an unencrypted key in PKCS #8. */
  public static PrivateKey readKey(Path file) {
    return parse(file, CertificateUtils::getPrivateKey);
  }

  public CertificateHolder holder() {
    return CertificateHolder.of(chain.get(0)).orElseThrow();
  }

  /** When the first of the chain expires, or else the last of the authorities. */
  public Instant expiry() {
    Stream<Instant> lastAuthority =
        authorities.stream().map(TlsFiles::expiryOf).max(Comparator.naturalOrder()).stream();
    return Stream.concat(chain.stream().map(TlsFiles::expiryOf), lastAuthority)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Fails halfway through a renewal, when only some of the files have been replaced. */
  void requireSound(Path folder) {
    if (!keyFitsCertificate()) {
      throw unusable(folder, "the key is not the certificate's");
    }
    if (!isSignedByAnyOf(authorities, chain.get(chain.size() - 1))) {
      throw unusable(
          folder,
          AUTHORITIES + " lacks the certificate's own authority, or one of the two is damaged");
    }
    if (!chain.subList(0, chain.size() - 1).stream()
        .allMatch(it -> isSignedByAnyOf(chain, it) || isSignedByAnyOf(authorities, it))) {
      throw unusable(folder, "a certificate in " + CERTIFICATE + " is not signed by the next");
    }
  }

  /** For a renewal, which can wait until then while the old certificate serves. */
  void requireBegun(Path folder) {
    Instant start = chain.get(0).getNotBefore().toInstant();
    if (start.isAfter(Instant.now())) {
      throw unusable(folder, "the certificate is not valid until " + start);
    }
  }

  /** For a renewal, which must pass every handshake that the certificate before it does. */
  void requireUsesOf(TlsFiles before, Path folder) {
    try {
      Set<String> lacking = Sets.difference(before.uses(), uses());
      if (!lacking.isEmpty()) {
        throw unusable(folder, "the certificate lacks " + String.join(" and ", lacking));
      }
    } catch (CertificateParsingException e) {
      throw unusable(folder, e.toString());
    }
  }

  /** What peers look for in this holder's certificate, and find. */
  private Set<String> uses() throws CertificateParsingException {
    List<String> purposes = chain.get(0).getExtendedKeyUsage();
    Collection<List<?>> names = chain.get(0).getSubjectAlternativeNames();
    boolean listens = holder().role() == AccessRole.NODE;
    var uses = new TreeSet<String>();
    if (purposes == null || purposes.contains(CLIENT_AUTH)) {
      uses.add("the usage clientAuth");
    }
    if (listens && (purposes == null || purposes.contains(SERVER_AUTH))) {
      uses.add("the usage serverAuth");
    }
    if (listens && names != null && names.stream().anyMatch(TlsFiles::isNameOfNodes)) {
      uses.add("the DNS name " + TlsCredentials.NODE_HOST_NAME);
    }
    return uses;
  }

  private static boolean isNameOfNodes(List<?> kindAndName) {
    return kindAndName.get(0).equals(DNS_NAME)
        && TlsCredentials.NODE_HOST_NAME.equalsIgnoreCase(String.valueOf(kindAndName.get(1)));
  }

  private static boolean isSignedByAnyOf(List<X509Certificate> signers, X509Certificate signed) {
    return signers.stream().anyMatch(signer -> isSignedBy(signer, signed));
  }

  private static boolean isSignedBy(X509Certificate signer, X509Certificate signed) {
    try {
      signed.verify(signer.getPublicKey());
      return signer.getSubjectX500Principal().equals(signed.getIssuerX500Principal());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private boolean keyFitsCertificate() {
    try {
      var signature =
          Signature.getInstance(
              key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(key);
      byte[] ofNothing = signature.sign();
      signature.initVerify(chain.get(0).getPublicKey());
      return signature.verify(ofNothing);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static Instant expiryOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static <T> T parse(Path file, Parser<T> parser) {
    try {
      String text = String.join("\n", TextLines.of(file).parseAll(String::strip));
      return parser.parse(new ByteArrayInputStream(text.getBytes(UTF_8)));
    } catch (TextLines.BadLineException e) {
      throw unusable(file, String.valueOf(e.getMessage()));
    } catch (NoSuchFileException e) {
      throw unusable(file, "it does not exist; see 'refloat certs --help'");
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw unusable(file, e.toString());
    }
  }

  static IllegalArgumentException unusable(Path path, String why) {
    return new IllegalArgumentException("cannot use " + path + " for TLS: " + why);
  }

  private interface Parser<T> {
    T parse(InputStream in) throws IOException, GeneralSecurityException;
  }
}
