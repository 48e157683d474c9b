package io.refloat.cli.certs;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Subcommand;
import io.refloat.cli.frame.TextTable;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat certs}. */
@Command(
    name = "certs",
    description = "Make the certificates of a cluster that uses TLS.",
    footer = "refloat certs init --dir certs",
    subcommands = {CertsCommand.Init.class, CertsCommand.Issue.class, BrowserCommand.class})
public final class CertsCommand {
  abstract static class Issuing extends Subcommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The folder with the authority, and a folder for each holder.")
    Path dir;

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        description =
            "A node's names or addresses, such as *.db.example.com. Only HTTP clients check them.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--valid-for",
        paramLabel = "TIME",
        description = "How long a certificate lasts. Default: 730d.")
    private Duration validity = CertificateAuthority.USUAL_VALIDITY;

    final Duration validity() {
      if (validity.toMinutes() < 1 || validity.toDays() > 3_650) {
        throw new CommandFailure("--valid-for is from 1m to 3650d");
      }
      return validity;
    }

    final void print(Stream<Path> folders) {
      List<Issued> rows = folders.map(Issued::in).toList();
      var table = new TextTable("NAME", "ROLE", "EXPIRES", "FOR --tls-dir");
      rows.forEach(row -> table.row(row.name(), row.role(), row.expires(), row.folder()));
      output().result(rows, table::toString);
    }
  }

  @Command(
      name = "init",
      description = {
        "Make a new authority, and a certificate for each role.",
        "Copy DIR/node to every machine. Keep DIR/authority off them: its key can make any role."
      },
      footer = "refloat certs init --dir certs --host '*.db.example.com'")
  static final class Init extends Issuing {
    @Override
    protected void run() throws IOException {
      var authority = CertificateAuthority.create(dir, hosts, validity());
      print(Stream.of(AccessRole.values()).map(authority::folderOf));
    }
  }

  @Command(
      name = "issue",
      description = {
        "Make a certificate for a person, a program or a machine, or renew one.",
        "A running node takes up a renewed certificate by itself."
      },
      footer = "refloat certs issue alice --role admin --dir certs --valid-for 90d")
  static final class Issue extends Issuing {
    @Parameters(paramLabel = "NAME", description = "The holder, as operations will show it.")
    private String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "node, admin, read-write, read-only, or monitor, which sees no rows.")
    private String role;

    @Override
    protected void run() throws IOException {
      AccessRole chosen =
          Stream.of(AccessRole.values())
              .filter(it -> it.label().equals(role))
              .findAny()
              .orElseThrow(() -> new CommandFailure("there is no role '" + role + "'"));
      var holder = new CertificateHolder(name, chosen);
      print(Stream.of(new CertificateAuthority(dir).issue(holder, hosts, validity())));
    }
  }

  private record Issued(String name, String role, String expires, String folder) {
    static Issued in(Path folder) {
      TlsFiles files = TlsFiles.read(folder);
      CertificateHolder holder = files.holder();
      return new Issued(
          holder.name(), holder.role().label(), files.expiry().toString(), folder.toString());
    }
  }
}
