package io.refloat.hbase.admin;

import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.UnknownRegionException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.AsyncAdmin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Hbck;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link Admin} and {@link AsyncAdmin} from one set of blocking methods. Those interfaces
 * have over 400 methods, most of them for what Refloat lacks, and each release of HBase adds some.
 * So they are proxies, and a call goes to the first of these that there is:
 *
 * <ol>
 *   <li>a public method of a {@code Calls} class with its parameters, and its name less any "Async"
 *   <li>the interface's default method
 *   <li>a refusal that names it
 * </ol>
 *
 * <p>A method that returns {@link Submitted} is waited for. As in HBase, an "Async" method of
 * {@link Admin} submits on its caller's thread, and leaves only that wait to its future.
 */
public final class Admins implements InvocationHandler {
  /** To these blocking methods an unknown region is an illegal argument, as programs expect. */
  private static final Set<String> FIND_THEIR_REGION =
      Set.of(
          "flushRegion",
          "compactRegion",
          "majorCompactRegion",
          "splitRegion",
          "getCompactionStateForRegion");

  private record Signature(String name, List<Class<?>> parameters) {
    static Signature of(Method method) {
      return new Signature(
          method.getName().replaceFirst("Async$", ""), List.of(method.getParameterTypes()));
    }
  }

  private record Target(Object calls, Method method) {
    @Nullable Object call(Object @Nullable [] arguments) throws Exception {
      try {
        return method.invoke(calls, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause() instanceof Exception failure ? failure : e;
      }
    }
  }

  /** What an {@link Admin} says of its connection. Closing it leaves that open. */
  record ConnectionCalls(Connection connection, ClusterLink link) {
    public Connection getConnection() {
      return connection;
    }

    public Configuration getConfiguration() {
      return link.settings();
    }

    public int getOperationTimeout() {
      return (int) Math.min(link.timeout().toMillis(), Integer.MAX_VALUE);
    }

    /** An operation has a deadline of its own in the cluster, and a caller learns how it ended. */
    public int getSyncWaitTimeout() {
      return Integer.MAX_VALUE;
    }

    public void abort(String why, Throwable cause) {
      connection.abort(why, cause);
    }

    public boolean isAborted() {
      return connection.isAborted();
    }

    public void close() {}
  }

  private final Map<Signature, Target> targets = new HashMap<>();
  private final Executor callbacks;

  private Admins(List<Object> calls, Executor callbacks) {
    this.callbacks = callbacks;
    for (Object each : calls) {
      methodsOf(each.getClass()).forEach(it -> targets.put(Signature.of(it), new Target(each, it)));
    }
  }

  public static Admin blocking(Connection connection, ClusterLink link) {
    List<Object> calls = new ArrayList<>(callsOn(link));
    calls.add(new ConnectionCalls(connection, link));
    return proxy(Admin.class, new Admins(calls, Runnable::run));
  }

  /** Its futures complete on {@code callbacks}. */
  public static AsyncAdmin async(ClusterLink link, Executor callbacks) {
    return proxy(AsyncAdmin.class, new Admins(callsOn(link), callbacks));
  }

  public static Hbck hbck() {
    return proxy(Hbck.class, new Admins(List.of(), Runnable::run));
  }

  static List<Object> callsOn(ClusterLink link) {
    var cluster = new Cluster(link);
    var regions = new Regions(cluster);
    var namespaces = new NamespaceCalls(cluster);
    var tables = new SchemaCalls(cluster, namespaces);
    var ofRegions = new RegionCalls(cluster, regions);
    var snapshots = new SnapshotCalls(cluster, namespaces);
    return List.of(
        namespaces,
        tables,
        ofRegions,
        snapshots,
        new ClusterCalls(cluster, regions),
        new DeprecatedCalls(tables, ofRegions, snapshots));
  }

  static List<Method> methodsOf(Class<?> calls) {
    return Arrays.stream(calls.getDeclaredMethods())
        .filter(it -> Modifier.isPublic(it.getModifiers()))
        .toList();
  }

  private static <T> T proxy(Class<T> face, InvocationHandler handler) {
    return face.cast(Proxy.newProxyInstance(face.getClassLoader(), new Class<?>[] {face}, handler));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // a proxy equals only itself
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    if (method.getDeclaringClass() == Object.class) {
      return method.getName().equals("equals") && arguments != null
          ? (Object) (proxy == arguments[0])
          : method.invoke(this, arguments);
    }
    Target target = targets.get(Signature.of(method));
    if (target == null && method.isDefault()) {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    }
    Background.Work<@Nullable Object> begin =
        () -> {
          if (target == null) {
            throw refusalOf(method);
          }
          return inFormOf(method.getReturnType(), target.call(arguments));
        };
    if (proxy instanceof AsyncAdmin && Future.class.isAssignableFrom(method.getReturnType())) {
      return Background.run(() -> outcomeOf(begin.call()), callbacks);
    }
    Object begun = callNow(begin, method);
    return Future.class.isAssignableFrom(method.getReturnType())
        ? Background.run(() -> outcomeOf(begun), callbacks)
        : outcomeOf(begun);
  }

  private static @Nullable Object outcomeOf(@Nullable Object begun) throws IOException {
    if (begun instanceof Submitted operations) {
      operations.await();
      return null;
    }
    return begun;
  }

  private static @Nullable Object callNow(Background.Work<@Nullable Object> work, Method method)
      throws Exception {
    try {
      return work.call();
    } catch (UnknownRegionException e) {
      throw FIND_THEIR_REGION.contains(method.getName())
          ? new IllegalArgumentException("Invalid region: " + e.getMessage(), e)
          : e;
    }
  }

  private static Exception refusalOf(Method method) {
    String what = method.getDeclaringClass().getSimpleName() + "." + method.getName();
    boolean mayBeChecked =
        Future.class.isAssignableFrom(method.getReturnType())
            || List.of(method.getExceptionTypes()).contains(IOException.class);
    return mayBeChecked ? Failures.refusal(what) : Failures.unsupported(what);
  }

  /** {@link Admin} gives as an array some of what {@link AsyncAdmin} gives as a list. */
  private static @Nullable Object inFormOf(Class<?> wanted, @Nullable Object result) {
    return wanted.isArray() && result instanceof List<?> list
        ? list.toArray((Object[]) Array.newInstance(wanted.getComponentType(), 0))
        : result;
  }
}
