package io.refloat.localcluster;

import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.math.BigInteger;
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
 * All that uses Bouncy Castle. Its jars are signed, and checking them takes 200 ms. Were this class
 * in the start-up cache, every command and node would pay that, so the rehearsal must not load it.
 */
record CertificateSigner(X509Certificate own, PrivateKey ownKey) {
  /** Certificates are valid from this long ago, for machines whose clocks are behind. */
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  private static final Pattern HOST = Pattern.compile("(\\*\\.)?[\\w.-]{1,253}");
  private static final List<String> LOOPBACK = List.of("localhost", Node.LOOPBACK);

  /** A new key and its certificate, in PEM. */
  record Signed(String key, String certificate) {}

  static void requireValid(List<String> hosts) {
    var _ = namesOf(hosts);
  }

  /** A new authority, which signs itself. */
  static Signed authority(Duration validity) throws IOException {
    try {
      KeyPair keys = newKeys();
      // Two authorities of one name could not be trusted side by side by every TLS library.
      var name = new X500Principal("CN=Refloat authority " + serialNumber().toString(36));
      var draft =
          draft(name, name, keys.getPublic(), validity)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Signed(privateOf(keys), signed(draft, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make an authority: " + e, e);
    }
  }

  Signed sign(CertificateHolder holder, List<String> hosts, Duration validity) throws IOException {
    try {
      KeyPair keys = newKeys();
      return new Signed(privateOf(keys), certify(holder, keys.getPublic(), hosts, validity));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate: " + e, e);
    }
  }

  private String certify(
      CertificateHolder holder, PublicKey key, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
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
    return signed(draft, ownKey);
  }

  private static GeneralNames namesOf(List<String> hosts) {
    var all = new ArrayList<>(List.of(TlsCredentials.NODE_HOST_NAME));
    all.addAll(LOOPBACK);
    all.addAll(hosts);
    var names = new ArrayList<GeneralName>();
    for (String host : all) {
      boolean numeric = IPAddress.isValid(host);
      if (!numeric && !HOST.matcher(host).matches()) {
        throw new IllegalArgumentException("'" + host + "' is not a host's name");
      }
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

  private static String privateOf(KeyPair keys) {
    return pem("PRIVATE KEY", keys.getPrivate().getEncoded());
  }
}
