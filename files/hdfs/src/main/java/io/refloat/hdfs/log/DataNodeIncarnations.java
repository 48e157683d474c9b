package io.refloat.hdfs.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.WebPages;
import java.io.IOException;
import java.net.URI;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSUtil;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records with a segment which process of each DataNode took it, so that a fence can tell one that
 * has run ever since from one that was restarted for an upgrade. The latter also shows its copy as
 * being written, at whatever length its disk has.
 *
 * <p>A process is named by the millisecond at which it started. Names are only compared for
 * equality, so no clock needs to be right.
 */
record DataNodeIncarnations(HdfsTree tree) {
  private static final Logger log = LoggerFactory.getLogger(DataNodeIncarnations.class);
  private static final String ATTRIBUTE = "user.incarnations";
  private static final String PAGE = "/jmx?qry=Hadoop:service=DataNode,name=DataNodeInfo*";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * To be called once the pipeline stands, and before its first batch. If a DataNode has restarted
   * in between, the pipeline is broken, and nothing is ever acknowledged from it.
   */
  void record(String path, List<DatanodeInfo> pipeline) throws IOException {
    List<String> names = pipeline.stream().flatMap(node -> ask(node).stream()).toList();
    byte[] value = String.join("\n", names).getBytes(UTF_8);
    tree.client().setXAttr(path, ATTRIBUTE, value, EnumSet.allOf(XAttrSetFlag.class));
  }

  /** False if that cannot be known. To be asked after the copy was read. */
  boolean hasRunSinceItTook(SegmentFile segment, DatanodeInfo node) throws IOException {
    return ask(node).filter(recordedFor(segment)::contains).isPresent();
  }

  List<String> recordedFor(SegmentFile segment) throws IOException {
    byte[] value = tree.client().getXAttrs(segment.path()).get(ATTRIBUTE);
    return value == null ? List.of() : new String(value, UTF_8).lines().toList();
  }

  private Optional<String> ask(DatanodeInfo node) {
    try {
      String page = WebPages.fetch(pageOf(node), tree.configuration());
      for (JsonNode bean : JSON.readTree(page).path("beans")) {
        long started = bean.path("DNStartedTimeInMillis").asLong();
        if (started != 0 && bean.path("DatanodeHostname").asText().equals(node.getHostName())) {
          return Optional.of(SegmentFile.tagOf(node) + "@" + started);
        }
      }
    } catch (IOException e) {
      log.debug("The web port of {} does not say when it started", node, e);
    }
    return Optional.empty();
  }

  private URI pageOf(DatanodeInfo node) {
    String scheme = DFSUtil.getHttpClientScheme(tree.configuration());
    boolean secure = scheme.equals("https");
    // A certificate names the host.
    boolean byName = secure || tree.client().getConf().isConnectToDnViaHostname();
    String host = byName ? node.getHostName() : node.getIpAddr();
    return URI.create(
        scheme
            + "://"
            + host
            + ":"
            + (secure ? node.getInfoSecurePort() : node.getInfoPort())
            + PAGE);
  }
}
