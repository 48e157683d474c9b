package io.refloat.hdfs.local;

import java.util.List;
import org.apache.hadoop.net.DNSToSwitchMapping;
import org.apache.hadoop.net.NetworkTopology;

/** Tells the NameNode the rack of a DataNode that calls itself {@code NAME--RACK}. */
public final class RackInHostName implements DNSToSwitchMapping {
  private static final String SEPARATOR = "--";

  static String hostName(String name, String rack) {
    return name + SEPARATOR + rack;
  }

  static String nameIn(String hostName) {
    return hostName.substring(0, hostName.lastIndexOf(SEPARATOR));
  }

  @Override
  public List<String> resolve(List<String> hostNames) {
    return hostNames.stream().map(RackInHostName::rackOf).toList();
  }

  @Override
  public void reloadCachedMappings() {}

  @Override
  public void reloadCachedMappings(List<String> names) {}

  private static String rackOf(String hostName) {
    int at = hostName.lastIndexOf(SEPARATOR);
    return at < 0
        ? NetworkTopology.DEFAULT_RACK
        : "/" + hostName.substring(at + SEPARATOR.length());
  }
}
