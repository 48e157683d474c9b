import static com.google.protobuf.ByteString.copyFrom;
import com.google.protobuf.ByteString;
import io.refloat.client.*;
import java.nio.*; import java.nio.file.*; import java.time.Duration; import java.util.*; import java.util.concurrent.atomic.*; import java.util.stream.*;
public class W {
  static final int ROWS = Integer.getInteger("rows", 2000000);
  static final ByteString Q = ByteString.copyFromUtf8("q");
  static Table table; static String dir; static Map<String,List<Long>> pids = new TreeMap<>();
  static byte[] key(int row) { return ByteBuffer.allocate(16).putInt(row % 100).putLong(row * 0x9E3779B97F4A7C15L).putInt(row).array(); }
  static byte[] value(int row) { var v = new byte[180]; new SplittableRandom(row).nextBytes(v); return v; }
  static RowChange change(int row) { return RowChange.of(copyFrom(key(row))).put("f", Q, copyFrom(value(row))); }
  static void put(int first, int count) { table.writeAll(IntStream.range(first, first + count).mapToObj(W::change).toList()); }
  public static void main(String[] a) throws Exception {
    dir = a[1];
    for (var p : ProcessHandle.allProcesses().toList()) { String c; try { c = Files.readString(Path.of("/proc/"+p.pid()+"/cmdline")).replace('\0',' '); } catch (Exception e) { continue; }
      if (c.contains(" run ") && (c.contains(dir) || Files.readSymbolicLink(Path.of("/proc/"+p.pid()+"/fd/1")).startsWith(dir))) pids.computeIfAbsent(c.contains(" run server") ? "S" : c.contains(" run file") ? "F" : "O", _ -> new ArrayList<>()).add(p.pid()); }
    pids.put("C", List.of(ProcessHandle.current().pid()));
    var client = RefloatClient.connect(a[0]);
    var splits = IntStream.range(1, 100).mapToObj(i -> copyFrom(ByteBuffer.allocate(4).putInt(i).array())).toList();
    client.admin().run(OperationRequest.createTable("t", List.of(Family.named("f").withMaxAge(Duration.ofDays(7))), splits));
    table = client.table("t");
    IntStream.range(0, ROWS / 1000).parallel().forEach(b -> put(b * 1000, 1000));
    int[] p = null;
    for (int i = 2; i < a.length; i++) { if (a[i].contains(":")) { p = Stream.of(a[i].split(":")).mapToInt(Integer::parseInt).toArray(); continue; } Files.writeString(Path.of(dir, "x"), a[i]); System.out.print(a[i]); time(p[0], p[1], p[2], p[3]); }
    for (int row = 0; row < ROWS; row += 1 + row / 20) if (!Arrays.equals(value(row), table.get(copyFrom(key(row)), Cells.NEWEST).orElseThrow().cells().get(0).value().toByteArray())) throw new AssertionError();
    System.out.println(); System.exit(0);
  }
  static Map<String,Long> sample() throws Exception {
    var m = new TreeMap<String,Long>();
    for (var e : pids.entrySet()) for (long p : e.getValue()) { var s = Files.readString(Path.of("/proc/"+p+"/stat")).split(" "); m.merge(e.getKey(), 10000*(Long.parseLong(s[13])+Long.parseLong(s[14])), Long::sum); }
    var d = Files.readString(Path.of("/sys/block/vda/stat")).trim().split(" +");
    for (long p : pids.get("F")) { var io = Files.readAllLines(Path.of("/proc/"+p+"/io")); m.merge("b", Long.parseLong(io.get(5).split(" ")[1]), Long::sum); m.merge("w", Long.parseLong(io.get(3).split(" ")[1]), Long::sum); } m.put("u", Long.parseLong(d[9]));
    return m;
  }
  static void prof(String cmd, String name) throws Exception { String lib = System.getenv("PROF"); if (lib != null) for (var r : List.of("S","F","C"))
    new ProcessBuilder(System.getProperty("java.home")+"/bin/jcmd", ""+pids.get(r).get(0), "JVMTI.agent_load", lib, "\""+cmd+",file=profiles/"+name+r+".collapsed\"").start().waitFor(); }
  static void time(int threads, int n, int warm, int secs) throws Exception {
    var done = new AtomicLong(); var going = new AtomicBoolean(true); var ts = new ArrayList<Thread>();
    for (int i = 0; i < threads; i++) ts.add(new Thread(() -> { var r = new SplittableRandom();
      try { while (going.get()) { put((int) ((ROWS - n) * Math.pow(r.nextDouble(), 4)), n); done.addAndGet(n); } } catch (Throwable e) { e.printStackTrace(); System.exit(1); } }));
    ts.forEach(Thread::start); Thread.sleep(1000L*warm); prof("start,event=cpu,interval=1ms,threads", ""+n);
    long b = done.get(); var s = sample(); Thread.sleep(1000L*secs); double c = done.get()-b; var e = sample(); e.replaceAll((k,v) -> v - s.get(k));
    prof("stop", ""+n); going.set(false); for (var t : ts) t.join();
    System.out.printf(n == 1 ? " %.1fk S%.0f F%.0f C%.0f b%.0f w%.2f u%d |" : " %.0fk S%.1f F%.1f C%.1f b%.0f w%.2f u%d |", c/secs/1000, e.get("S")/c, e.get("F")/c, e.get("C")/c, e.get("b")/c, e.get("w")/c, e.get("u")/secs/10);
  }
}
