package io.refloat.hbase.write;

import com.google.protobuf.ByteString;
import io.refloat.hbase.mapping.KeyValues;
import org.apache.hadoop.hbase.Cell;

record QualifiedColumn(String family, ByteString qualifier) {
  static QualifiedColumn of(Cell cell) {
    return new QualifiedColumn(KeyValues.familyOf(cell), KeyValues.qualifierOf(cell));
  }
}
