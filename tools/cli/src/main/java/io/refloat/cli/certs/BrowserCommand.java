package io.refloat.cli.certs;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Subcommand;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "browser",
    description = {
      "Pack a person's certificate for a web browser, which needs one to open the console.",
      "It writes FOLDER/browser.p12, locked with a new password that is printed and kept nowhere."
    },
    footer = "refloat certs browser certs/alice")
final class BrowserCommand extends Subcommand {
  private static final int PASSWORD_BITS = 100;

  @Parameters(paramLabel = "FOLDER", description = "As 'certs issue' made it.")
  private Path folder;

  private record Packed(String file, String password, String authority) {}

  @Override
  protected void run() throws IOException, GeneralSecurityException {
    TlsFiles files = TlsFiles.read(folder);
    if (files.holder().role() == AccessRole.NODE) {
      throw new CommandFailure("a node's key does not belong in a browser; see 'certs issue'");
    }
    String password = new BigInteger(PASSWORD_BITS, new SecureRandom()).toString(36);
    Path file = folder.resolve("browser.p12");
    write(files, password.toCharArray(), file);
    Path authority = folder.resolve(TlsFiles.AUTHORITIES);
    output()
        .result(
            new Packed(file.toString(), password, authority.toString()),
            () ->
                """
                In the browser's certificate settings,
                  import %s as your own certificate, with the password %s
                  import %s as an authority that may identify web sites\
                """
                    .formatted(file, password, authority));
  }

  private static void write(TlsFiles files, char[] password, Path file)
      throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    String name = "Refloat " + files.holder();
    store.setKeyEntry(name, files.key(), password, files.chain().toArray(Certificate[]::new));
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (OutputStream out = Files.newOutputStream(file)) {
      store.store(out, password);
    }
  }
}
