package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.fileservice.catalog.disk.MemberDisk;
import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisInstanceTest {
  private static final Address SELF = new Address("self", 1);
  private static final List<Address> MEMBERS = List.of(SELF);
  private static final int SNAPSHOT_EVERY = 1000;

  @Test
  void aFailedLogEndsTheRunAndRemainsTheReasonGiven(@TempDir Path root) throws IOException {
    try (var network = new GrpcNetwork();
        var disk = new MemberDisk(root, MEMBERS, new VersionGate(VersionRange.OF_THIS_BUILD))) {
      RaftFolder empty = disk.newDraft();
      disk.adopt(empty, empty.recover(false), 0);
      var peers =
          new RaftPeers(SELF, MEMBERS, () -> VoterSet.of(MEMBERS), network, Environment.system());
      var failure = new RunFailure();
      var machine =
          new CatalogStateMachine(disk, SNAPSHOT_EVERY, Environment.system(), () -> {}, failure);
      try (var replica = new RatisInstance(peers, disk, machine, SNAPSHOT_EVERY, failure)) {
        replica.requireSound();

        machine.notifyLogFailed(new IOException("disk full"), LogEntryProto.getDefaultInstance());
        failure.report(new IOException("the log is closed"));

        assertThatIOException().isThrownBy(replica::requireSound).withMessageContaining("full");
      }
    }
  }
}
