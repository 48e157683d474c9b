package io.refloat.drill.hostile;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.MethodDescriptor;
import io.refloat.drill.hostile.MalformedRequests.Entrance;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.calls.Asked;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;

/** Calls to all that a node serves, also to what is meant for other nodes. */
final class EveryPort {
  /** A field that claims more bytes than follow it. */
  private static final ByteString CUT_SHORT = ByteString.copyFrom(new byte[] {0x0a, 0x7f});

  /** These only look. Random fields in any other might be a node's valid order, and be obeyed. */
  private static final Set<String> LOOKING =
      Set.of(
          "Describe",
          "FindShards",
          "Follow",
          "Generation",
          "GetOverview",
          "Inventory",
          "List",
          "ListFiles",
          "ListLost",
          "Locate",
          "Lookup",
          "LookupFiles",
          "Nodes",
          "Ping",
          "Read",
          "ReadFile",
          "ReadMany",
          "Status");

  /** Their messages are known only to the gateway's own module, whose tests fill them. */
  private static final List<String> OF_BIGTABLE =
      List.of(
          "google.bigtable.v2.Bigtable/ReadRows",
          "google.bigtable.v2.Bigtable/SampleRowKeys",
          "google.bigtable.v2.Bigtable/PingAndWarm",
          "google.bigtable.v2.Bigtable/MutateRow",
          "google.bigtable.v2.Bigtable/MutateRows",
          "google.bigtable.v2.Bigtable/CheckAndMutateRow",
          "google.bigtable.v2.Bigtable/ReadModifyWriteRow",
          "google.bigtable.admin.v2.BigtableTableAdmin/GetTable",
          "google.bigtable.admin.v2.BigtableTableAdmin/ListTables",
          "google.bigtable.admin.v2.BigtableTableAdmin/CreateTable",
          "google.bigtable.admin.v2.BigtableTableAdmin/DeleteTable",
          "google.bigtable.admin.v2.BigtableTableAdmin/DropRowRange",
          "google.bigtable.admin.v2.BigtableTableAdmin/ModifyColumnFamilies");

  /** None is a name that would be looked up, or an address beyond loopback. */
  private static final List<String> ODD_TARGETS =
      List.of("/x:1", "/:1", "a b:1", "[:1", "%:1", "@:1", "?:1", "#:1", ":", "x", "127.0.0.1:0");

  /** Under a kilobyte on the wire, and fifty times that as objects. */
  private static final int PADDING_FIELDS = 240;

  private static final int PADDED_COPIES = 200;

  private EveryPort() {}

  /** Each method of one node of each role, with a request that is cut short, or drawn at random. */
  static void callEveryMethod(Attacker attacker) throws InterruptedException {
    var calls = new ArrayList<Future<?>>();
    for (Role role : Role.values()) {
      List<Node> nodes = attacker.victim.layout().withRole(role);
      if (nodes.isEmpty()) {
        continue;
      }
      Address port = attacker.oneOf(nodes).address();
      for (MethodDescriptor<?, ?> method : ProtocolMethods.ALL) {
        ByteString request = MalformedRequests.randomRequest(method, attacker).toByteString();
        boolean isHarmless =
            LOOKING.contains(method.getBareMethodName())
                || ProtocolMethods.OF_READERS.contains(method);
        if (!isHarmless || attacker.random.nextInt(4) == 0) {
          request = request.concat(CUT_SHORT);
        }
        calls.add(MalformedRequests.send(attacker, new Entrance(port, method), request));
        // Only some methods have these twins. The others answer that they do not.
        calls.add(callByName(attacker, port, method.getFullMethodName() + "Relayed", request));
        ByteString asked =
            Asked.newBuilder().setNumber(1).setRequest(request).build().toByteString();
        calls.add(callByName(attacker, port, method.getFullMethodName() + "Stream", asked));
      }
      if (role == Role.GATEWAY) {
        for (String method : OF_BIGTABLE) {
          ByteString noise = attacker.noise(attacker.random.nextInt(8));
          calls.add(callByName(attacker, port, method, noise));
        }
      }
    }
    attacker.await(calls);
  }

  private static Future<?> callByName(
      Attacker attacker, Address port, String name, ByteString request) {
    var method = RelayGrpc.getPingMethod().toBuilder().setFullMethodName(name).build();
    return MalformedRequests.send(attacker, new Entrance(port, method), request);
  }

  /** Has each node pass on a ping and carry a tunnel: to a node, an HTTP port, or no address. */
  static void nameOddTargets(Attacker attacker) throws InterruptedException {
    List<Node> nodes = attacker.victim.layout().nodes();
    var calls = new ArrayList<Future<?>>();
    for (Node relay : nodes) {
      Address other = attacker.oneOf(nodes).address();
      String target =
          attacker.random.nextBoolean()
              ? attacker.oneOf(ODD_TARGETS)
              : attacker.oneOf(List.of(other, other.http().orElse(other))).toString();
      var ping = PingMessage.newBuilder().setTarget(target).build();
      calls.add(attacker.call(relay.address(), RelayGrpc.getPingMethod(), ping));
      calls.add(attacker.tunnel(relay.address(), target));
    }
    attacker.await(calls);
  }

  /** Many copies of one reader's call, padded with fields that no node knows. */
  static void repeatPaddedCall(Attacker attacker) throws InterruptedException {
    MethodDescriptor<?, ?> method = attacker.oneOf(ProtocolMethods.OF_READERS);
    var padding = UnknownFieldSet.newBuilder();
    for (int field = 0; field < PADDING_FIELDS; field++) {
      padding.addField(1_000 + field, UnknownFieldSet.Field.newBuilder().addVarint(1).build());
    }
    ByteString request =
        MalformedRequests.randomRequest(method, attacker)
            .toByteString()
            .concat(padding.build().toByteString());
    Victim victim = attacker.victim;
    var calls = new ArrayList<Future<?>>();
    for (Address port :
        List.of(victim.coordinator(), victim.owner(), attacker.oneOf(victim.layout().catalog()))) {
      for (int copy = 0; copy < PADDED_COPIES; copy++) {
        calls.add(MalformedRequests.send(attacker, new Entrance(port, method), request));
      }
    }
    attacker.await(calls);
  }
}
