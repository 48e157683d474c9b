package io.refloat.protocol.security;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.inspection.InspectionGrpc;
import java.util.List;
import java.util.regex.Pattern;

/** Takes the row keys out of a coordinator's reply, for a caller who may read no rows. */
public final class KeyRedaction {
  /** The least role that is shown them. */
  public static final AccessRole SEES_KEYS = AccessRole.READ_ONLY;

  private static final String HIDDEN = "...";

  /** Text has its keys in single quotes. A key may hold those too, so only the last one ends it. */
  private static final Pattern QUOTED = Pattern.compile("(?s)(?<!\\w)'(?:.*'|.*)");

  private KeyRedaction() {}

  /** Whether the reply to the call that this thread has just been handed needs it. */
  public static boolean isDueFor(MethodDescriptor<?, ?> method) {
    String service = method.getServiceName();
    return (AdminGrpc.SERVICE_NAME.equals(service) || InspectionGrpc.SERVICE_NAME.equals(service))
        && !AccessControl.callerHas(SEES_KEYS);
  }

  /** Hides all bytes and all that is quoted, at any depth, so that no new field can be missed. */
  @SuppressWarnings("unchecked") // each kind of value is replaced by another of its kind
  public static <R> R applyTo(R reply) {
    return (R) redacted(reply);
  }

  private static Object redacted(Object value) {
    if (value instanceof Message message) {
      Message.Builder copy = message.toBuilder();
      message.getAllFields().forEach((field, part) -> copy.setField(field, redacted(part)));
      return copy.build();
    } else if (value instanceof List<?> list) {
      return list.stream().map(KeyRedaction::redacted).toList();
    } else if (value instanceof String text) {
      return QUOTED.matcher(text).replaceFirst("'" + HIDDEN + "'");
    }
    return value instanceof ByteString ? ByteString.copyFromUtf8(HIDDEN) : value;
  }
}
