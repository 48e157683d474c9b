package io.refloat.protocol;

import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Network threads for the calls that a process answers. gRPC would share one set with the calls
 * that it makes. Made on first use, and shared by the process.
 */
final class PortLoops {
  private static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          new DefaultThreadFactory("port-loop", true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  private PortLoops() {}

  static NettyServerBuilder serve(NettyServerBuilder port) {
    return port.bossEventLoopGroup(GROUP)
        .workerEventLoopGroup(GROUP)
        .channelType(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class);
  }
}
