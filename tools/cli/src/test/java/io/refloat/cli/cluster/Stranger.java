package io.refloat.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.refloat.localcluster.Node;
import io.refloat.protocol.Address;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/**
 * A caller on plain sockets, without the checks that our own client makes of its certificate. So
 * whatever refuses it is the node.
 */
record Stranger(SocketFactory sockets) {
  enum Protocol {
    /** A preface and empty settings, to which a server's first frame is its own settings. */
    GRPC("h2", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0", "(?s)\0\0.\4\0.*"),
    HTTP("http/1.1", "GET /metrics HTTP/1.1\r\n\r\n", "HTTP/1.*");

    private final String name;
    private final String greeting;
    private final String answer;

    Protocol(String name, String greeting, String answer) {
      this.name = name;
      this.greeting = greeting;
      this.answer = answer;
    }

    Address portOf(Node node) {
      return this == GRPC ? node.address() : node.address().http().orElseThrow();
    }
  }

  static Stranger withoutTls() {
    return new Stranger(SocketFactory.getDefault());
  }

  static Stranger withoutCertificate(Path trusted) throws IOException, GeneralSecurityException {
    return trusting(trusted);
  }

  static Stranger holding(Path own, Path trusted) throws IOException, GeneralSecurityException {
    return trusting(trusted, new Insistent(own));
  }

  /** Whether the port answers in its own protocol. */
  boolean hears(Address port, Protocol protocol) throws IOException {
    try (Socket socket = connect(port, protocol)) {
      try {
        socket.getOutputStream().write(protocol.greeting.getBytes(ISO_8859_1));
        return new String(socket.getInputStream().readNBytes(9), ISO_8859_1)
            .matches(protocol.answer);
      } catch (IOException e) {
        return false;
      }
    }
  }

  String get(Address port, String path) throws IOException {
    return send(port, "GET " + path + " HTTP/1.1\r\n\r\n");
  }

  /** With the headers that the console's own page would send. */
  String post(Address port, String path) throws IOException {
    return send(
        port,
        "POST %s HTTP/1.1\r\nHost: %s\r\nOrigin: https://%s\r\nX-Refloat-Console: 1\r\n\r\n"
            .formatted(path, port, port));
  }

  private String send(Address port, String request) throws IOException {
    try (Socket socket = connect(port, Protocol.HTTP)) {
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private Socket connect(Address port, Protocol protocol) throws IOException {
    Socket socket = sockets.createSocket(port.host(), port.port());
    if (socket instanceof SSLSocket tls) {
      SSLParameters parameters = tls.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {protocol.name});
      tls.setSSLParameters(parameters);
    }
    return socket;
  }

  private static Stranger trusting(Path trusted, KeyManager... own)
      throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("ca", TlsFiles.read(trusted).authorities().getFirst());
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(own, trust.getTrustManagers(), null);
    return new Stranger(context.getSocketFactory());
  }

  /** Shows its certificate even to a node that has asked for another authority's. */
  private record Insistent(Path folder) implements X509KeyManager {
    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return "own";
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return TlsFiles.readCertificates(folder.resolve(TlsFiles.CERTIFICATE))
          .toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return TlsFiles.readKey(folder.resolve(TlsFiles.KEY));
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[] {"own"};
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }
  }
}
