package io.refloat.drill.simulated.months;

import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/** The objects that are alive in this process, after a full collection. */
record HeapCensus(Map<String, Long> instancesByClass, long bytes) {
  private static final Pattern ROW =
      Pattern.compile("(?m)^\\s*\\d+:\\s+(\\d+)\\s+(\\d+)\\s+(\\S+)");

  static HeapCensus take() {
    var instances = new HashMap<String, Long>();
    long bytes = 0;
    for (Matcher row = ROW.matcher(histogram()); row.find(); ) {
      // Fillers are no objects, but how the collector marks the gaps between them.
      if (!row.group(3).contains("jdk.internal.vm.Filler")) {
        instances.merge(row.group(3), Long.parseLong(row.group(1)), Long::sum);
        bytes += Long.parseLong(row.group(2));
      }
    }
    return new HeapCensus(instances, bytes);
  }

  private static String histogram() {
    try {
      return (String)
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
    } catch (JMException e) {
      throw new IllegalStateException("this JVM cannot count its objects", e);
    }
  }
}
