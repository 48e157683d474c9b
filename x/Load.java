import static com.google.protobuf.ByteString.copyFrom;
import com.google.protobuf.ByteString;
import io.refloat.client.*;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
public class Load extends RefloatRequests {
  static String dir; static String PROF = System.getenv("PROF");
  public static void main(String[] a) throws Exception {
    dir = a[1];
    try (var client = RefloatClient.connect(a[0])) {
      var me = new Load();
      for (String p : a[2].split(",")) {
        String[] f = p.split(":");
        if (f[0].equals("load")) {
          var splits = IntStream.range(1, SHARDS).mapToObj(i -> copyFrom(ByteBuffer.allocate(4).putInt(i).array())).toList();
          client.admin().run(OperationRequest.createTable("t", List.of(Family.named("f").withMaxAge(Duration.ofDays(7))), splits));
          table = client.table("t");
          IntStream.range(0, ROWS / 1000).parallel().forEach(b -> me.put(b * 1000, 1000));
          continue;
        }
        table = client.table("t");
        Call c = switch (f[0]) {
          case "get" -> row -> check(key(row), me.get(row));
          case "scan" -> row -> { if (me.scan(row) < SCAN_ROWS && row % SHARDS < SHARDS - 1) throw new AssertionError(); };
          case "all" -> row -> { var keys = new SplittableRandom().doubles(100).mapToObj(d -> copyFrom(key((int) (ROWS * d * d * d)))).toList();
            var got = table.getAll(keys, Cells.NEWEST); for (int i = 0; i < 100; i++) check(keys.get(i).toByteArray(), got.get(i).orElseThrow().cells().get(0).value().toByteArray()); };
          case "long" -> row -> { for (Row r : table.scan(Scan.range(copyFrom(key(row)), ByteString.EMPTY).limit(10000))) check(r.key().toByteArray(), r.cells().get(0).value().toByteArray()); };
          default -> throw new IllegalArgumentException(p);
        };
        java.nio.file.Files.writeString(java.nio.file.Path.of("/tmp/reads/x"), f.length > 4 ? f[4] : "");
        time(f[0] + f[1] + (f.length > 4 ? " " + f[4] : ""), Integer.parseInt(f[1]), Integer.parseInt(f[2]), Integer.parseInt(f[3]), c);
      }
    }
  }
  static Map<String, List<ProcessHandle>> roles() {
    var m = new TreeMap<String, List<ProcessHandle>>();
    ProcessHandle.allProcesses().forEach(p -> { try { String c = java.nio.file.Files.readString(java.nio.file.Path.of("/proc/" + p.pid() + "/cmdline"));
      var x = java.util.regex.Pattern.compile("ErrorFile=" + dir + "/logs/([a-z]+)").matcher(c); if (x.find()) m.computeIfAbsent(x.group(1), _ -> new ArrayList<>()).add(p); } catch (Exception e) {} });
    m.put("client", List.of(ProcessHandle.current())); return m;
  }
  static Map<String, Long> threads(Map<String, List<ProcessHandle>> roles) {
    var m = new TreeMap<String, Long>();
    roles.forEach((r, ps) -> ps.forEach(p -> { for (var t : new java.io.File("/proc/" + p.pid() + "/task").listFiles()) try {
      String s = java.nio.file.Files.readString(t.toPath().resolve("stat")); String[] f = s.substring(s.lastIndexOf(')') + 2).split(" ");
      m.merge(r.charAt(0) + ":" + (s.substring(s.indexOf('(') + 1, s.lastIndexOf(')')).replaceAll("[^A-Za-z]", "") + "____").substring(0, 4), Long.parseLong(f[11]) + Long.parseLong(f[12]), Long::sum); } catch (Exception e) {} }));
    return m;
  }
  static long cpu(List<ProcessHandle> l) { return l.stream().mapToLong(p -> p.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1000).sum(); }
  static void prof(Map<String, List<ProcessHandle>> roles, String cmd) throws Exception {
    if (PROF == null) return;
    var ps = new ArrayList<Process>();
    for (var e : roles.entrySet()) if (!e.getKey().startsWith("ca") && !e.getKey().startsWith("co")) for (var p : e.getValue())
      ps.add(new ProcessBuilder(System.getProperty("java.home") + "/bin/jcmd", "" + p.pid(), "JVMTI.agent_load", "/tmp/reads/libasyncProfiler.so", "\"" + cmd.replace("@", e.getKey() + "-" + p.pid()) + "\"").redirectOutput(ProcessBuilder.Redirect.DISCARD).start());
    for (var p : ps) p.waitFor();
  }
  static void time(String name, int threads, int warm, int secs, Call call) throws Exception {
    var done = new LongAdder(); var going = new AtomicBoolean(true); var ts = new ArrayList<Thread>();
    for (int i = 0; i < threads; i++) ts.add(new Thread(() -> { var r = new SplittableRandom();
      try { while (going.get()) { call.make((int) ((ROWS - 1) * Math.pow(r.nextDouble(), 4))); done.increment(); } } catch (Throwable e) { e.printStackTrace(); System.exit(1); } }));
    ts.forEach(Thread::start); var roles = roles(); Thread.sleep(1000L * warm + 250);
 var t0 = warm > 1 ? threads(roles) : null;
    prof(roles, "start,event=ctimer,interval=2ms");
    var before = new HashMap<String, Long>(); roles.forEach((k, v) -> before.put(k, cpu(v))); long b = done.sum();
    Thread.sleep(1000L * secs); long n = done.sum() - b;
    var s = new StringBuilder("R " + name + " " + n / secs + "/s"); roles.forEach((k, v) -> s.append(k.matches("c[ao].*") ? "" : " " + k.charAt(0) + (cpu(v) - before.get(k)) / Math.max(n, 1)));
    if (t0 != null) threads(roles).forEach((k, v) -> { long d = (v - t0.getOrDefault(k, 0L)) / secs; if (d >= 12) s.append(" " + k + "=" + d); });
    going.set(false); for (var t : ts) t.join();
    prof(roles, "stop,collapsed,file=" + PROF + "/" + name + "-@.txt"); System.out.println(s);
  }
}
