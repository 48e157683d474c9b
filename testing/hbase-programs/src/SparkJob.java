import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.io.ImmutableBytesWritable;
import org.apache.hadoop.hbase.mapreduce.TableInputFormat;
import org.apache.hadoop.hbase.mapreduce.TableOutputFormat;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/**
 * Reads one table in Spark, and writes a hash of each row's value to another. It prints the bytes
 * of each partition to stderr.
 */
public final class SparkJob {
  public static void main(String[] tables) {
    SparkConf local =
        new SparkConf()
            .setMaster("local[4]")
            .setAppName("hashes")
            .set("spark.ui.enabled", "false")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.driver.bindAddress", "127.0.0.1");
    Configuration settings = HBaseConfiguration.create();
    settings.set(TableInputFormat.INPUT_TABLE, tables[0]);
    settings.set(TableOutputFormat.OUTPUT_TABLE, tables[1]);
    settings.set(MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR, TableOutputFormat.class.getName());
    try (var spark = new JavaSparkContext(local)) {
      JavaRDD<Result> rows =
          spark
              .newAPIHadoopRDD(
                  settings, TableInputFormat.class, ImmutableBytesWritable.class, Result.class)
              .values();
      List<Long> bytes = rows.mapPartitions(SparkJob::bytesOf).collect();
      bytes.forEach(it -> System.err.println("partition " + it));
      System.out.println(rows.count() + " rows, " + bytes.stream().reduce(0L, Long::sum) + " bytes");
      rows.mapToPair(SparkJob::hashOf).saveAsNewAPIHadoopDataset(settings);
    }
  }

  private static Iterator<Long> bytesOf(Iterator<Result> rows) {
    long bytes = 0;
    while (rows.hasNext()) {
      bytes += rows.next().value().length;
    }
    return List.of(bytes).iterator();
  }

  private static Tuple2<ImmutableBytesWritable, Put> hashOf(Result row) {
    byte[] hash = toBytes(Arrays.hashCode(row.value()));
    return new Tuple2<>(
        new ImmutableBytesWritable(),
        new Put(row.getRow()).addColumn(toBytes("f"), toBytes("hash"), 1, hash));
  }
}
