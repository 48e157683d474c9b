package io.refloat.drill.hostile;

import com.google.common.reflect.ClassPath;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.refloat.protocol.Network;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The methods of every service in the protocol, found so that a new one cannot be left out. */
final class ProtocolMethods {
  static final List<MethodDescriptor<?, ?>> ALL = find();

  /** The single calls that a reader may make. Whatever they say, they must harm nobody. */
  static final List<MethodDescriptor<?, ?>> OF_READERS =
      ALL.stream()
          .filter(it -> it.getType() == MethodDescriptor.MethodType.UNARY)
          .filter(
              it ->
                  AccessRole.READ_ONLY.includes(AccessPolicy.leastRoleFor(it.getFullMethodName())))
          .toList();

  private ProtocolMethods() {}

  private static List<MethodDescriptor<?, ?>> find() {
    var methods = new ArrayList<MethodDescriptor<?, ?>>();
    try {
      ClassPath classes = ClassPath.from(Network.class.getClassLoader());
      for (var found : classes.getTopLevelClassesRecursive(Network.class.getPackageName())) {
        if (found.getSimpleName().endsWith("Grpc")) {
          Object service = found.load().getMethod("getServiceDescriptor").invoke(null);
          methods.addAll(((ServiceDescriptor) service).getMethods());
        }
      }
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot list the protocol's services", e);
    }
    if (methods.isEmpty()) {
      throw new IllegalStateException("the class path shows none of the protocol's services");
    }
    methods.sort(Comparator.comparing(MethodDescriptor::getFullMethodName));
    return List.copyOf(methods);
  }
}
