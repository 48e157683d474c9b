package io.refloat.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.protocol.data.ScanRequest;
import java.util.Arrays;

/** How clients and servers agree on the shard that a page of a scan is for. */
public final class ScanKeys {
  private ScanKeys() {}

  /**
   * The key at which it begins: for a reversed scan, the highest that a row in its range can have.
   */
  public static ByteString firstOf(ScanRequest scan) {
    return scan.getReversed() ? lastBelow(scan.getRange().getEnd()) : scan.getRange().getStart();
  }

  private static ByteString lastBelow(ByteString end) {
    int last = end.size() - 1;
    if (last >= 0 && end.byteAt(last) == 0) {
      return end.substring(0, last);
    }
    var key = new byte[Math.max(end.size(), Limits.MAX_ROW_KEY_BYTES)];
    Arrays.fill(key, (byte) 0xff);
    end.copyTo(key, 0);
    if (last >= 0) {
      key[last]--;
    }
    return UnsafeByteOperations.unsafeWrap(key);
  }
}
