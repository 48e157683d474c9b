package io.refloat.drill.hostile;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.refloat.drill.hostile.MalformedRequests.Entrance;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;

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

  /** None is a name that would be looked up, or an address beyond loopback. */
  private static final List<String> ODD_TARGETS =
      List.of("/x:1", "/:1", "a b:1", "[:1", "%:1", "@:1", "?:1", "#:1", ":", "x", "127.0.0.1:0");

  private EveryPort() {}

  /** Each method of one node of each role, with a request that is cut short, or drawn at random. */
  static void callEveryMethod(Attacker attacker) throws InterruptedException {
    var calls = new ArrayList<Future<?>>();
    for (Role role : Role.ESSENTIAL) {
      Address port = attacker.oneOf(attacker.victim.layout().withRole(role)).address();
      for (MethodDescriptor<?, ?> method : methodsOf(role)) {
        ByteString request = MalformedRequests.randomRequest(method, attacker).toByteString();
        if (!LOOKING.contains(method.getBareMethodName()) || attacker.random.nextInt(4) == 0) {
          request = request.concat(CUT_SHORT);
        }
        calls.add(MalformedRequests.send(attacker, new Entrance(port, method), request));
      }
    }
    attacker.await(calls);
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

  private static List<MethodDescriptor<?, ?>> methodsOf(Role role) {
    Stream<ServiceDescriptor> own =
        switch (role) {
          case SERVER ->
              Stream.of(DataGrpc.getServiceDescriptor(), HostingGrpc.getServiceDescriptor());
          case COORDINATOR ->
              Stream.of(
                  AdminGrpc.getServiceDescriptor(),
                  InspectionGrpc.getServiceDescriptor(),
                  MembershipGrpc.getServiceDescriptor());
          case CATALOG ->
              Stream.of(
                  CatalogGrpc.getServiceDescriptor(),
                  CatalogAdminGrpc.getServiceDescriptor(),
                  CatalogPeerGrpc.getServiceDescriptor());
          case FILE_NODE -> Stream.of(CopiesGrpc.getServiceDescriptor());
          case GATEWAY -> Stream.of();
        };
    return Stream.concat(own, Stream.of(RelayGrpc.getServiceDescriptor()))
        .flatMap(service -> service.getMethods().stream())
        .toList();
  }
}
