package io.refloat.drill.ycsb;

import java.util.Map;

/** YCSB's six standard workloads, as its own files define them, in the order that it advises. */
public enum CoreWorkload {
  A("zipfian", Map.of("readproportion", "0.5", "updateproportion", "0.5")),
  B("zipfian", Map.of("readproportion", "0.95", "updateproportion", "0.05")),
  C("zipfian", Map.of("readproportion", "1", "updateproportion", "0")),
  F(
      "zipfian",
      Map.of("readproportion", "0.5", "updateproportion", "0", "readmodifywriteproportion", "0.5")),
  D(
      "latest",
      Map.of("readproportion", "0.95", "updateproportion", "0", "insertproportion", "0.05")),
  E(
      "zipfian",
      Map.of(
          "readproportion",
          "0",
          "updateproportion",
          "0",
          "scanproportion",
          "0.95",
          "insertproportion",
          "0.05",
          "maxscanlength",
          "100",
          "scanlengthdistribution",
          "uniform"));

  final String distribution;

  @SuppressWarnings("ImmutableEnumChecker") // Map.of is
  final Map<String, String> properties;

  CoreWorkload(String distribution, Map<String, String> properties) {
    this.distribution = distribution;
    this.properties = properties;
  }
}
