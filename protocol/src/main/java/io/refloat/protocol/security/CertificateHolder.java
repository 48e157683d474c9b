package io.refloat.protocol.security;

import java.security.cert.X509Certificate;
import java.util.Arrays;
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

  /** Who is at the other end of a connection whose handshake has ended. */
  public static Optional<CertificateHolder> peerOf(SSLSession session) {
    try {
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return Optional.empty();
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
