package io.refloat.protocol;

import io.grpc.Attributes;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyChannelCredentials;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.InternalProtocolNegotiator.ClientFactory;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.util.AsciiString;
import io.refloat.protocol.security.TlsCredentials;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A negotiator is the only part of gRPC that is shown its connections. */
final class Negotiators {
  private Negotiators() {}

  static ProtocolNegotiator forServing(TlsCredentials tls) {
    Consumer<ChannelPipeline> guard = tls.newPortGuard(true);
    return preparing(
        InternalProtocolNegotiators.serverTls(tls.forServing()),
        (pipeline, http2) -> guard.accept(pipeline.addFirst(new ConnectionHandover.Installer())));
  }

  static ProtocolNegotiator forServingPlainly(boolean keepsClientsApart) {
    ProtocolNegotiator plain = InternalProtocolNegotiators.serverPlaintext();
    return preparing(
        plain,
        (pipeline, http2) -> {
          if (keepsClientsApart || pipeline.channel().hasAttr(ConnectionHandover.BEAT_LOOP)) {
            pipeline.addFirst(ConnectionHandover.withoutTls());
          }
        });
  }

  static ChannelCredentials forCalling(
      Optional<TlsCredentials> tls,
      BiConsumer<ChannelPipeline, GrpcHttp2ConnectionHandler> prepare) {
    ClientFactory plain =
        InternalNettyChannelCredentials.toNegotiator(
            tls.map(it -> NettySslContextChannelCredentials.create(it.forCalling()))
                .orElseGet(InsecureChannelCredentials::create));
    var guard = prepare.andThen((pipeline, http2) -> tls.ifPresent(it -> it.guardCall(pipeline)));
    return InternalNettyChannelCredentials.create(
        new ClientFactory() {
          @Override
          public ProtocolNegotiator newNegotiator() {
            return preparing(plain.newNegotiator(), guard);
          }

          @Override
          public int getDefaultPort() {
            return plain.getDefaultPort();
          }
        });
  }

  /** Puts a value among the attributes of a connection that has yet to begin. */
  static <T> void attach(ChannelPipeline pipeline, Attributes.Key<T> key, T value) {
    pipeline.addFirst(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ProtocolNegotiationEvent start) {
              Attributes given = InternalProtocolNegotiationEvent.getAttributes(start);
              context.fireUserEventTriggered(
                  InternalProtocolNegotiationEvent.withAttributes(
                      start, given.toBuilder().set(key, value).build()));
              pipeline.remove(this);
            } else {
              context.fireUserEventTriggered(event);
            }
          }
        });
  }

  /** Like {@code negotiator}, but {@code prepare} has each connection first, on its thread. */
  static ProtocolNegotiator preparing(
      ProtocolNegotiator negotiator,
      BiConsumer<ChannelPipeline, GrpcHttp2ConnectionHandler> prepare) {
    return new ProtocolNegotiator() {
      @Override
      public AsciiString scheme() {
        return negotiator.scheme();
      }

      @Override
      public ChannelHandler newHandler(GrpcHttp2ConnectionHandler http2) {
        return new ChannelHandlerAdapter() {
          @Override
          public void handlerAdded(ChannelHandlerContext context) {
            prepare.accept(context.pipeline(), http2);
            context.pipeline().replace(this, null, negotiator.newHandler(http2));
          }
        };
      }

      @Override
      public void close() {
        negotiator.close();
      }
    };
  }
}
