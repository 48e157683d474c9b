package io.refloat.protocol.lanes;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.security.TlsCredentials;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Makes lanes' connections, with the same TLS as gRPC's.
 *
 * @param loops run the handshakes
 */
public record LaneConnector(
    Optional<TlsCredentials> tls,
    Supplier<EventLoopGroup> loops,
    Supplier<Class<? extends Channel>> sockets) {
  /** Never blocks. The lane is closed unless it stands in good time. */
  void connect(Address to, LaneCall<?, ?> lane) {
    Environment environment = Environment.system();
    Environment.Alarm late =
        environment.after(
            LaneFrames.PATIENCE,
            () -> {
              if (!lane.stands()) {
                lane.cut();
              }
            });
    lane.closed().thenRun(late::cancel);
    environment.start("connect-lane", () -> lookUpAndConnect(to, lane));
  }

  private void lookUpAndConnect(Address to, LaneCall<?, ?> lane) {
    var socket = new InetSocketAddress(to.host(), to.port());
    if (socket.isUnresolved()) {
      lane.cut();
      return;
    }
    new Bootstrap()
        .group(loops.get())
        .channel(sockets.get())
        .option(ChannelOption.TCP_NODELAY, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                tls.ifPresent(it -> secure(channel, it, to));
                lane.use(channel);
              }
            })
        .connect(socket)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                lane.cut();
              }
            });
  }

  private static void secure(Channel channel, TlsCredentials tls, Address to) {
    tls.guardCall(channel.pipeline());
    SSLEngine engine =
        tls.forCalling().newEngine(channel.alloc(), TlsCredentials.NODE_HOST_NAME, to.port());
    SSLParameters checks = engine.getSSLParameters();
    checks.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(checks);
    channel.pipeline().addLast(new SslHandler(engine));
  }
}
