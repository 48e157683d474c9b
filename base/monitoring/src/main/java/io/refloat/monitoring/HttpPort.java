package io.refloat.monitoring;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.fairness.PerCallerQueue;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Serves the {@link MonitoringPages}, and on a coordinator the console, one request to a
 * connection. It has one thread of its own, so whatever is sent here costs the node's real work
 * little.
 */
public final class HttpPort implements AutoCloseable {
  /**
   * One more closes the oldest of the machine that has the most, so that nobody can keep a scraper
   * out.
   */
  static final int MOST_CONNECTIONS = 64;

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());

  /** Used only on that thread. */
  private final PerCallerQueue<InetAddress, Channel> connections = new PerCallerQueue<>();

  /** The console may put a row key into a query, at two characters a byte. */
  private final HttpDecoderConfig decoding =
      new HttpDecoderConfig().setMaxInitialLineLength(3 * Limits.MAX_ROW_KEY_BYTES);

  private final Address address;

  /** Returns once it listens. With {@code tls}, only for callers whose certificate has a role. */
  public HttpPort(
      Address listen,
      Optional<TlsCredentials> tls,
      PrometheusMetrics metrics,
      Optional<HttpHandler> otherPaths) {
    Optional<Consumer<ChannelPipeline>> guard = tls.map(it -> it.newPortGuard(false));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(thread)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel connection) {
                    admit(connection);
                    guard.ifPresent(it -> it.accept(connection.pipeline()));
                    tls.ifPresent(
                        it ->
                            connection
                                .pipeline()
                                .addLast(it.forHttp().newHandler(connection.alloc())));
                    connection
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(decoding),
                            new MonitoringPages(metrics, otherPaths));
                  }
                })
            .bind(listen.host(), listen.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new UncheckedIOException(
          "cannot listen for HTTP on " + listen + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    address = new Address(listen.host(), port);
  }

  /** With the port that was really bound. */
  public Address address() {
    return address;
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void admit(Channel connection) {
    InetAddress machine = ((InetSocketAddress) connection.remoteAddress()).getAddress();
    connections.add(machine, connection);
    connection.closeFuture().addListener(_ -> connections.remove(machine, connection));
    if (connections.size() > MOST_CONNECTIONS) {
      connections.evict().close();
    }
  }
}
