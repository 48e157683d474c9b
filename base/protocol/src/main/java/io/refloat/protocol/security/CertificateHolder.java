package io.refloat.protocol.security;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Whom a certificate was issued to: {@code CN=NAME, OU=refloat-ROLE}. */
public record CertificateHolder(String name, AccessRole role) {
  /** Nobody, unless the subject has exactly one name and exactly one role. */
  public static Optional<CertificateHolder> of(X509Certificate certificate) {
    try {
      var subject = new LdapName(certificate.getSubjectX500Principal().getName());
      List<String> names = valuesOf("CN", subject);
      List<String> units = valuesOf("OU", subject);
      List<AccessRole> roles =
          Arrays.stream(AccessRole.values()).filter(role -> units.contains(role.unit())).toList();
      return names.size() == 1 && roles.size() == 1
          ? Optional.of(new CertificateHolder(names.get(0), roles.get(0)))
          : Optional.empty();
    } catch (InvalidNameException e) {
      return Optional.empty();
    }
  }

  /**
   * Who is at the other end of a connection whose handshake has ended: nobody, once its certificate
   * has expired.
   */
  public static Optional<CertificateHolder> peerOf(SSLSession session) {
    if (expiryOf(session).isBefore(Instant.now())) {
      return Optional.empty();
    }
    try {
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return Optional.empty();
    }
  }

  /** When the first certificate of the peer's chain expires. */
  static Instant expiryOf(SSLSession session) {
    try {
      return Arrays.stream(session.getPeerCertificates())
          .map(it -> ((X509Certificate) it).getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElse(Instant.EPOCH);
    } catch (SSLPeerUnverifiedException e) {
      return Instant.EPOCH;
    }
  }

  private static List<String> valuesOf(String type, LdapName subject) {
    return subject.getRdns().stream()
        .filter(part -> part.getType().equalsIgnoreCase(type))
        .map(part -> String.valueOf(part.getValue()))
        .toList();
  }

  @Override
  public String toString() {
    return name + " (" + role.label() + ")";
  }
}
