package io.refloat.drill.hostile;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.refloat.protocol.security.ProcessCredentials;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Lets raw frames past a node's TLS, which would otherwise stop every attack at its first byte. */
final class TlsSockets {
  private static final int RECORD_BYTES = 16 << 10;
  private static final Map<Path, SSLSocketFactory> BY_FOLDER = new ConcurrentHashMap<>();

  private TlsSockets() {}

  /** Where to write to {@code socket}: through TLS if this process uses it. */
  static OutputStream outputOf(Socket socket) throws IOException {
    Optional<Path> folder = ProcessCredentials.folder();
    if (folder.isEmpty()) {
      return socket.getOutputStream();
    }
    SSLSocketFactory factory = BY_FOLDER.computeIfAbsent(folder.get(), TlsSockets::factoryFor);
    var tls = (SSLSocket) factory.createSocket(socket, "node", socket.getPort(), true);
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    tls.setSSLParameters(parameters);
    return tls.getOutputStream();
  }

  /** A caller's first message, which asks for the costliest curve. */
  static byte[] hello() throws IOException {
    try {
      SSLEngine engine = SSLContext.getDefault().createSSLEngine();
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"h2"});
      parameters.setNamedGroups(new String[] {"secp521r1"});
      engine.setSSLParameters(parameters);
      var hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
      engine.wrap(ByteBuffer.allocate(0), hello);
      return Arrays.copyOf(hello.array(), hello.position());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** One full record of a first message that claims to have 100,000 bytes. */
  static byte[] endlessHello() {
    var record = ByteBuffer.allocate(5 + RECORD_BYTES).put(new byte[] {22, 3, 1});
    return record.putShort((short) RECORD_BYTES).putInt(1 << 24 | 100_000).array();
  }

  private static SSLSocketFactory factoryFor(Path folder) {
    TlsFiles files = TlsFiles.read(folder);
    try {
      var context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .keyManager(files.key(), files.chain())
              .trustManager(files.authorities())
              .build();
      return ((JdkSslContext) context).context().getSocketFactory();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
