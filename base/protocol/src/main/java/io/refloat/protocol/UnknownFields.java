package io.refloat.protocol;

import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import java.util.List;

/**
 * Protobuf passes over a field that it does not know. In a newer client's request that may be a
 * condition or a filter, without which the answer would be wrong, so such a request is refused.
 */
public final class UnknownFields {
  private UnknownFields() {}

  /** Looks at no message inside this one, and is cheap enough for every item of a request. */
  public static boolean areIn(MessageOrBuilder message) {
    return !message.getUnknownFields().isEmpty();
  }

  /** What to tell the sender of a message that they {@link #areIn}. */
  public static String refusalOf(MessageOrBuilder message) {
    return TooNew.FOR_THE_BUILD
        + ": the cluster does not know the fields %s of %s. Upgrade the cluster first"
            .formatted(
                message.getUnknownFields().asMap().keySet().stream().limit(10).toList(),
                message.getDescriptorForType().getName());
  }

  /** Throws {@link IllegalArgumentException} if there is one at any depth. It is slow. */
  public static void refuseAnyIn(Message message) {
    if (areIn(message)) {
      throw new IllegalArgumentException(refusalOf(message));
    }
    for (Object value : message.getAllFields().values()) {
      for (Object part : value instanceof List<?> repeated ? repeated : List.of(value)) {
        if (part instanceof Message inner) {
          refuseAnyIn(inner);
        }
      }
    }
  }
}
