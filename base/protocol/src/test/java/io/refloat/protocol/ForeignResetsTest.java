package io.refloat.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A foreign caller that has not cancelled its call is never told that it has. */
class ForeignResetsTest {
  private static final MethodDescriptor<LocateRequest, LocateReply> METHOD =
      AdminGrpc.getLocateMethod().toBuilder()
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .build();

  @Test
  void aCallThatOutlastsItsPortEndsAsBroken() throws Exception {
    Status status = endOfACallAfter((port, call) -> port.close());

    // The connection may close before the reset has left.
    assertThat(status.getCode()).isIn(Status.Code.INTERNAL, Status.Code.UNAVAILABLE);
  }

  @Test
  void aCallThatThePortGivesUpEndsAsBroken() throws Exception {
    Status status = endOfACallAfter((port, call) -> call.cancel(new TimeoutException()));

    // These are the words after which Google's clients resume.
    assertThat(status.getCode()).isEqualTo(Status.Code.INTERNAL);
    assertThat(status.getDescription()).contains("RST_STREAM");
  }

  @Test
  void dataThatLooksLikeAResetIsLeftAlone() {
    String reset = "000004" + "03" + "00" + "00000001" + "00000008";
    String dataHeader = "00000d" + "00" + "00" + "00000001";
    var channel = new EmbeddedChannel(new ForeignResets());
    var written = new StringBuilder();

    for (String part : List.of(dataHeader, reset, reset)) {
      channel.writeOutbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(part)));
      written.append(ByteBufUtil.hexDump(channel.<ByteBuf>readOutbound()));
    }

    assertThat(written).hasToString(dataHeader + reset + reset.replace("08", "02"));
  }

  private static Status endOfACallAfter(
      BiConsumer<Network.Listener, Context.CancellableContext> ending) throws Exception {
    Context.CancellableContext context = Context.ROOT.withCancellation();
    var tracer =
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new ServerStreamTracer() {
              @Override
              public Context filterContext(Context given) {
                return context;
              }
            };
          }
        };
    var service =
        ServerServiceDefinition.builder(AdminGrpc.SERVICE_NAME)
            .addMethod(
                METHOD,
                (call, headers) -> {
                  call.sendHeaders(new Metadata());
                  return new ServerCall.Listener<>() {};
                })
            .build();
    var answering = new CompletableFuture<Boolean>();
    var end = new CompletableFuture<Status>();
    try (var network = new GrpcNetwork();
        var port =
            network.listenForForeignCallers(
                new Address("127.0.0.1", 0), List.of(service), tracer)) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress("127.0.0.1", port.address().port()).usePlaintext().build();
      channel
          .newCall(METHOD, CallOptions.DEFAULT)
          .start(
              new ClientCall.Listener<>() {
                @Override
                public void onHeaders(Metadata headers) {
                  answering.complete(true);
                }

                @Override
                public void onClose(Status status, Metadata trailers) {
                  end.complete(status);
                }
              },
              new Metadata());
      try {
        answering.get(60, SECONDS);
        ending.accept(port, context);
        return end.get(60, SECONDS);
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
