package io.refloat.drill.hostile;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.files.CatalogAdminGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;

/** Requests to every method that clients may call, most of which are wrong. */
final class MalformedRequests {
  private static final int CALLS = 50;
  private static final List<Integer> ODD_INTS =
      List.of(0, 1, 2, -1, 1 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE);
  private static final List<Long> ODD_LONGS =
      List.of(0L, 1L, 2L, -1L, 1L << 32, Long.MAX_VALUE - 1, Long.MAX_VALUE, Long.MIN_VALUE);
  private static final List<Integer> ODD_LENGTHS =
      List.of(0, 1, 1, 1, 8, Limits.MAX_ROW_KEY_BYTES, Limits.MAX_QUALIFIER_BYTES + 1);

  /** Field 1 or 3 as an empty message, over and over: as many parts as a request may have. */
  private static final List<ByteString> MOST_PARTS = List.of(repeated(0x0a), repeated(0x1a));

  /** A method, and a node that has it. */
  record Entrance(Address address, MethodDescriptor<?, ?> method) {}

  private MalformedRequests() {}

  static void sendRandomFields(Attacker attacker) throws InterruptedException {
    sendMany(attacker, false);
  }

  static void sendDamagedMessages(Attacker attacker) throws InterruptedException {
    sendMany(attacker, true);
  }

  static void sendManyParts(Attacker attacker) throws InterruptedException {
    attacker.await(List.of(send(attacker, anyEntrance(attacker), attacker.oneOf(MOST_PARTS))));
  }

  /** Any but the one that replaces a member of the catalog, which would be obeyed. */
  static Entrance anyEntrance(Attacker attacker) {
    Victim victim = attacker.victim;
    return switch (attacker.random.nextInt(8)) {
      case 0 ->
          new Entrance(
              attacker.oneOf(victim.layout().catalog()),
              attacker.oneOf(
                  List.of(CatalogAdminGrpc.getLocateMethod(), CatalogAdminGrpc.getStatusMethod())));
      case 1, 2, 3 ->
          new Entrance(
              attacker.oneOf(victim.layout().coordinators()),
              attacker.oneOf(List.copyOf(AdminGrpc.getServiceDescriptor().getMethods())));
      default ->
          new Entrance(
              victim.owner(),
              attacker.oneOf(List.copyOf(DataGrpc.getServiceDescriptor().getMethods())));
    };
  }

  private static void sendMany(Attacker attacker, boolean damaged) throws InterruptedException {
    var calls = new ArrayList<Future<?>>();
    for (int call = 0; call < CALLS; call++) {
      Entrance entrance = anyEntrance(attacker);
      byte[] request = randomRequest(entrance.method(), attacker).toByteArray();
      // Damage that made it name another shard or table would make it a valid write to that.
      int length = damaged ? attacker.random.nextInt(request.length + 1) : request.length;
      ByteString sent = ByteString.copyFrom(request, 0, length);
      calls.add(send(attacker, entrance, damaged ? sent.concat(attacker.noise(2)) : sent));
    }
    attacker.await(calls);
  }

  static Message randomRequest(MethodDescriptor<?, ?> method, Attacker attacker) {
    var parser = (MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller();
    var kind = (Message) Objects.requireNonNull(parser.getMessagePrototype());
    return filled(kind.newBuilderForType(), attacker);
  }

  static Future<?> send(Attacker attacker, Entrance entrance, ByteString request) {
    return attacker.callPlainly(
        entrance.address(), entrance.method(), request, CallOptions.DEFAULT);
  }

  private static Message filled(Message.Builder message, Attacker attacker) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      var choice = field.getRealContainingOneof();
      if (field.isRepeated()) {
        for (int left = attacker.random.nextInt(3); left > 0; left--) {
          message.addRepeatedField(field, valueOf(message, field, attacker));
        }
      } else if (choice == null
          ? attacker.random.nextInt(4) > 0
          : attacker.random.nextInt(field.getIndex() - choice.getField(0).getIndex() + 1) == 0) {
        message.setField(field, valueOf(message, field, attacker));
      }
    }
    return message.build();
  }

  /** Names and ids are often those of the attackers' own, so that the request gets further. */
  private static Object valueOf(Message.Builder message, FieldDescriptor field, Attacker attacker) {
    return switch (field.getJavaType()) {
      case INT -> attacker.oneOf(ODD_INTS);
      case LONG ->
          field.getName().equals("shard_id") ? attacker.victim.shard() : attacker.oneOf(ODD_LONGS);
      case FLOAT -> Float.NaN;
      case DOUBLE -> Double.NaN;
      case BOOLEAN -> attacker.random.nextBoolean();
      case STRING -> text(field, attacker);
      case BYTE_STRING -> attacker.noise(attacker.oneOf(ODD_LENGTHS));
      case ENUM -> attacker.oneOf(field.getEnumType().getValues());
      case MESSAGE -> filled(message.newBuilderForField(field), attacker);
    };
  }

  private static String text(FieldDescriptor field, Attacker attacker) {
    if (attacker.random.nextInt(8) == 0) {
      return attacker.oneOf(List.of("", "%s\0\n", "../..", "é".repeat(1_000)));
    }
    return switch (field.getName()) {
      case "table" -> attacker.victim.sideTable();
      case "token" -> Long.toHexString(attacker.random.nextLong());
      case "server" -> "server-1";
      case "target" -> "/x:1";
      default -> Victim.FAMILY;
    };
  }

  private static ByteString repeated(int tag) {
    var bytes = new byte[2 * Limits.MAX_REQUEST_PARTS];
    for (int at = 0; at < bytes.length; at += 2) {
      bytes[at] = (byte) tag;
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
