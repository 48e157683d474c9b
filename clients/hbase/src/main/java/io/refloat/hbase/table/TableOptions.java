package io.refloat.hbase.table;

import io.refloat.hbase.action.Validation;
import io.refloat.hbase.call.ClusterLink;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;

/**
 * What a table's builder sets. The client times its own attempts and pauses, so the timeouts of
 * single calls are only reported back, as are the attributes, which are for coprocessors.
 */
public record TableOptions(
    Duration operation,
    Duration scan,
    Rpc rpc,
    Map<String, byte[]> attributes,
    Validation validation) {
  /** In milliseconds. */
  public record Rpc(long any, long read, long write) {
    Rpc withAny(long millis) {
      return new Rpc(millis, read, write);
    }

    Rpc withRead(long millis) {
      return new Rpc(any, millis, write);
    }

    Rpc withWrite(long millis) {
      return new Rpc(any, read, millis);
    }
  }

  /** A Configuration is slow to read, so a connection does this once. */
  public static TableOptions of(ClusterLink link) {
    Configuration settings = link.settings();
    long rpc =
        settings.getLong(HConstants.HBASE_RPC_TIMEOUT_KEY, HConstants.DEFAULT_HBASE_RPC_TIMEOUT);
    long scan =
        settings.getLong(
            HConstants.HBASE_CLIENT_SCANNER_TIMEOUT_PERIOD,
            HConstants.DEFAULT_HBASE_CLIENT_SCANNER_TIMEOUT_PERIOD);
    return new TableOptions(
        link.timeout(),
        ClusterLink.timeoutOf(scan),
        new Rpc(
            rpc,
            settings.getLong(HConstants.HBASE_RPC_READ_TIMEOUT_KEY, rpc),
            settings.getLong(HConstants.HBASE_RPC_WRITE_TIMEOUT_KEY, rpc)),
        Map.of(),
        Validation.of(settings));
  }

  TableOptions withOperation(long millis) {
    return new TableOptions(ClusterLink.timeoutOf(millis), scan, rpc, attributes, validation);
  }

  TableOptions withScan(long millis) {
    return new TableOptions(operation, ClusterLink.timeoutOf(millis), rpc, attributes, validation);
  }

  TableOptions withRpc(Rpc rpc) {
    return new TableOptions(operation, scan, rpc, attributes, validation);
  }

  TableOptions withAttribute(String key, byte[] value) {
    var more = new HashMap<>(attributes);
    more.put(key, value);
    return new TableOptions(operation, scan, rpc, more, validation);
  }
}
