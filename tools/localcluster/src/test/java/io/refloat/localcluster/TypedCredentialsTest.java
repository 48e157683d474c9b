package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.TlsCredentials;
import io.refloat.protocol.security.TlsCredentials.Part;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder of credentials whose files people have typed or pasted. */
class TypedCredentialsTest {
  private static final String MARK = Character.toString(0xFEFF);

  @TempDir Path root;

  @BeforeEach
  void issue() throws IOException {
    CertificateAuthority.create(root, List.of(), Duration.ofDays(1));
  }

  @ParameterizedTest
  @CsvSource({
    "refloat-node,true,true",
    "REFLOAT-NODE,true,true",
    "a.example,true,false",
    "refloat-node,false,false"
  })
  void aRenewalIsTakenUpOnlyIfOtherNodesWouldAcceptIt(String host, boolean mayCall, boolean isFit)
      throws Exception {
    TlsCredentials running = TlsCredentials.read(folder());
    var draft =
        new JcaX509v3CertificateBuilder(TlsFiles.read(folder()).chain().getFirst())
            .replaceExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.dNSName, host)));
    if (!mayCall) {
      draft.replaceExtension(
          Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
    }
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(TlsFiles.readKey(new CertificateAuthority(root).ownKey()));
    replaceCertificate(draft.build(signer).getEncoded());

    running.look();

    assertThat(running.hasTroubleWith(Part.CERTIFICATE)).isEqualTo(!isFit);
  }

  @Test
  void aRenewalWithOneWrongLetterIsNotTakenUp() throws IOException, GeneralSecurityException {
    TlsCredentials running = TlsCredentials.read(folder());
    Instant before = running.expiry();
    new CertificateAuthority(root).issue(running.holder(), List.of(), Duration.ofHours(1));
    byte[] signed = TlsFiles.read(folder()).chain().getFirst().getEncoded();
    signed[signed.length - 1]++;
    replaceCertificate(signed);

    running.look();

    assertThat(running.expiry()).isEqualTo(before);
    assertThat(running.hasTroubleWith(Part.CERTIFICATE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "laptop",
        " laptop\t# stolen",
        "# stolen\r\n\r\nlaptop",
        "\"laptop\"",
        "CN=laptop",
        "CN = laptop, OU = refloat-admin",
        "OU=refloat-admin,CN=laptop",
        "laptop (read-write)"
      })
  void aHolderIsRevokedHoweverItIsNamed(String line) throws IOException {
    Files.writeString(list(), MARK + line + "\r\n");

    assertThat(TlsCredentials.read(folder()).revoked()).containsExactly("laptop");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b", "a,b", "a // stolen", "a#b", "a (b)", "a\rb", "Zürich", "a\0"})
  void aLineThatIsNotUnderstoodIsRefusedAndShieldsNobody(String line) throws IOException {
    Files.writeString(list(), "earlier\n");
    TlsCredentials running = TlsCredentials.read(folder());
    Files.writeString(list(), "before\n" + line + "\nafter", ISO_8859_1);

    assertThatThrownBy(() -> TlsCredentials.read(folder())).hasMessageContaining("line 2");
    assertThatThrownBy(running::renew).hasMessageContainingAll(TlsFiles.REVOKED, "line 2");
    assertThat(running.revoked()).contains("earlier", "before", "after");

    Files.writeString(list(), "earlier\n");
    assertThat(running.renew()).isTrue();
    assertThat(running.revoked()).containsExactly("earlier");
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsFiles.AUTHORITIES, TlsFiles.CERTIFICATE, TlsFiles.KEY})
  void aHolderIsRevokedThoughAnotherFileIsDamaged(String file) throws IOException {
    TlsCredentials running = TlsCredentials.read(folder());
    Files.writeString(folder().resolve(file), "");
    Files.writeString(list(), "alice\n");

    running.look();

    assertThat(running.revoked()).containsExactly("alice");
    assertThat(running.hasTroubleWith(Part.CERTIFICATE)).isTrue();
    assertThat(running.hasTroubleWith(Part.REVOKED)).isFalse();
  }

  @Test
  void aListThatNamesTheNodeItselfStillShutsOutTheOthers() throws IOException {
    TlsCredentials running = TlsCredentials.read(folder());
    Files.writeString(list(), "alice\nnode\n");

    running.look();

    assertThat(running.revoked()).containsExactly("alice");
    assertThat(running.hasTroubleWith(Part.REVOKED)).isTrue();
    assertThatThrownBy(() -> TlsCredentials.read(folder()).requireFitForNode())
        .hasMessageContaining("own holder");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCertificateIsRenewedThoughTheListIsBad(boolean isReadable) throws IOException {
    TlsCredentials running = TlsCredentials.read(folder());
    Instant before = running.expiry();
    new CertificateAuthority(root).issue(running.holder(), List.of(), Duration.ofHours(1));
    if (isReadable) {
      Files.writeString(list(), "old laptop\n");
    } else {
      Files.createSymbolicLink(list(), root.resolve("not-mounted"));
    }

    running.look();

    assertThat(running.expiry()).isBefore(before);
    assertThat(running.hasTroubleWith(Part.REVOKED)).isTrue();
    Files.delete(list());
    running.look();
    assertThat(running.hasTroubleWith(Part.REVOKED)).isFalse();
  }

  @Test
  void aLinkThatLeadsNowhereIsNotAnEmptyList() throws IOException {
    Files.createSymbolicLink(list(), root.resolve("not-mounted"));

    assertThatThrownBy(() -> TlsCredentials.read(folder())).hasMessageContaining(TlsFiles.REVOKED);
  }

  @Test
  void certificatesAndKeysMayBeSavedOnWindows() throws IOException {
    TlsFiles plain = TlsFiles.read(folder());
    for (String name : List.of(TlsFiles.AUTHORITIES, TlsFiles.CERTIFICATE, TlsFiles.KEY)) {
      Path file = folder().resolve(name);
      Files.writeString(file, MARK + Files.readString(file).replaceAll("\\R", "\r\n"));
    }

    assertThat(TlsFiles.read(folder())).isEqualTo(plain);
  }

  private void replaceCertificate(byte[] signed) throws IOException {
    Files.writeString(
        folder().resolve(TlsFiles.CERTIFICATE),
        "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
            .formatted(Base64.getMimeEncoder().encodeToString(signed)));
  }

  private Path folder() {
    return new CertificateAuthority(root).folderOf(AccessRole.NODE);
  }

  private Path list() {
    return folder().resolve(TlsFiles.REVOKED);
  }
}
