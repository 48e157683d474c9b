package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.refloat.fileservice.catalog.state.RandomCommands;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CommitFileRequest;
import io.refloat.protocol.files.Extent;
import io.refloat.protocol.files.Segment;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.DescribeRequest;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class BadRequestTest {
  private static final MethodDescriptor.Marshaller<byte[]> RAW =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
          return new byte[0];
        }
      };

  @TempDir Path root;

  @Test
  void mangledRequestsAreAnsweredOrRefusedAndLeaveALogThatReplays() {
    try (var catalog = new LocalCatalog(root, 1, s -> s.withSnapshotEvery(50)).startAll()) {
      var random = new Random(1);
      var commands = new RandomCommands(random, catalog.newId().getEra());
      var methods = new ArrayList<>(CatalogGrpc.getServiceDescriptor().getMethods());
      methods.addAll(CatalogAdminGrpc.getServiceDescriptor().getMethods());
      methods.addAll(CatalogPeerGrpc.getServiceDescriptor().getMethods());

      for (int i = 0; i < 2_000; i++) {
        var request = (MessageLite) commands.next().getAllFields().values().iterator().next();
        MethodDescriptor<?, ?> method = methods.get(random.nextInt(methods.size()));
        Throwable refusal =
            catalog
                .callAt(
                    catalog.members().getFirst(),
                    method.toBuilder(RAW, RAW).build(),
                    commands.mangle(request.toByteArray()))
                .handle((_, failure) -> failure)
                .join();
        if (refusal != null) {
          // Routes reports a bug in a handler as INTERNAL, with the exception's name.
          assertThat(refusal).hasMessageNotContaining("INTERNAL: java.");
        }
      }
      catalog.create("last");
      List<String> names = catalog.names();
      catalog.stopAll();

      assertThat(catalog.startAll().names()).isEqualTo(names);
    }
  }

  @Test
  void aRequestThatMakesNoSenseIsRefusedWithTheReason() {
    try (var catalog = LocalCatalog.started(root, 1)) {
      var noCopies = Segment.newBuilder().setSealed(Extent.newBuilder().setLength(9).setEnd(1));
      var commit = CommitFileRequest.newBuilder().setPath("file").setFile(noCopies).build();

      assertThatThrownBy(() -> catalog.lookup("../up"))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("not a valid storage path");
      assertThatThrownBy(() -> catalog.call(CatalogGrpc.getCommitFileMethod(), commit))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessage("a segment has no copies");
    }
  }

  @Test
  void aMemberOfAnotherCatalogCannotRaiseOurTerm() {
    try (var catalog = LocalCatalog.started(root, 1)) {
      Address ours = catalog.members().getFirst();
      var request =
          DescribeRequest.newBuilder()
              .addAllGroup(List.of("elsewhere:1", ours.toString()))
              .setRaiseTermTo(5_000);

      assertThat(catalog.callAt(ours, CatalogPeerGrpc.getDescribeMethod(), request.build()))
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining("another catalog");
    }
  }
}
