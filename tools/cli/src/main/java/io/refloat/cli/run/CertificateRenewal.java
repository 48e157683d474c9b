package io.refloat.cli.run;

import io.refloat.environment.Environment;
import io.refloat.protocol.security.TlsCredentials;
import java.time.Duration;
import java.util.Locale;

/** Takes up a node's renewed certificate while it runs, since a restart would cost a recovery. */
final class CertificateRenewal {
  /** It looks rather than being told, since a user may have only 128 watchers of files. */
  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

  private final TlsCredentials credentials;

  private CertificateRenewal(TlsCredentials credentials) {
    this.credentials = credentials;
  }

  static void start(TlsCredentials credentials, Environment environment) {
    environment
        .metrics()
        .gauge(
            "refloat_certificate_expiry_timestamp_seconds",
            "When the certificate that this node uses will expire.",
            () -> (double) credentials.expiry().getEpochSecond());
    for (TlsCredentials.Part part : TlsCredentials.Part.values()) {
      environment
          .metrics()
          .gauge(
              "refloat_credentials_trouble",
              "1 while this node cannot take up that part of its folder of credentials.",
              () -> credentials.hasTroubleWith(part) ? 1 : 0,
              "part",
              part.name().toLowerCase(Locale.ROOT));
    }
    credentials.noteWatched();
    var renewal = new CertificateRenewal(credentials);
    environment.startDedicated("certificate-renewal", () -> renewal.run(environment));
  }

  private void run(Environment environment) {
    try {
      while (true) {
        environment.sleep(LOOK_EVERY);
        credentials.look();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
