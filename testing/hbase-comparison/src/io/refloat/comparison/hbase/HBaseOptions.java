package io.refloat.comparison.hbase;

import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The command line, which README.md explains. */
record HBaseOptions(
    boolean recover,
    boolean tuned,
    int servers,
    int kill,
    int regions,
    int walMb,
    int heapGb,
    int datanodes,
    int zkMs) {
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "config", "default",
          "servers", "12",
          "kill", "3",
          "regions", "100",
          "walMb", "256",
          "heapGb", "4",
          "datanodes", "6",
          "zkMs", "3000");

  static HBaseOptions parse(List<String> args) {
    checkArgument(
        !args.isEmpty() && args.get(0).matches("recover|requests"),
        "expected recover or requests, then any options as NAME=VALUE");
    Map<String, String> given = new TreeMap<>(DEFAULTS);
    for (String option : args.subList(1, args.size())) {
      String[] pair = option.split("=", 2);
      checkArgument(
          pair.length == 2 && given.containsKey(pair[0]),
          "%s is not NAME=VALUE with one of %s",
          option,
          given.keySet());
      given.put(pair[0], pair[1]);
    }
    checkArgument(given.get("config").matches("default|tuned"), "config must be default or tuned");
    var options =
        new HBaseOptions(
            args.get(0).equals("recover"),
            given.get("config").equals("tuned"),
            number(given, "servers"),
            number(given, "kill"),
            number(given, "regions"),
            number(given, "walMb"),
            number(given, "heapGb"),
            number(given, "datanodes"),
            number(given, "zkMs"));
    checkArgument(
        !options.recover || options.kill <= options.servers - 2,
        "kill must leave two servers, for HBase's own tables");
    return options;
  }

  private static int number(Map<String, String> given, String name) {
    checkArgument(
        given.get(name).matches("[1-9][0-9]{0,8}"), "%s must be a positive whole number", name);
    return Integer.parseInt(given.get(name));
  }
}
