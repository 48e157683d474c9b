package io.refloat.hdfs.names;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtil;
import org.apache.hadoop.hdfs.DFSUtilClient;

/**
 * Refuses an HDFS that would close a dead writer's log by itself, which can lose writes. Only a
 * NameNode's web port tells its settings. A good answer is recorded in the store's folder, so that
 * no later start depends on that port, or on both NameNodes of a pair.
 */
public record LeaseLimit(HdfsTree tree, URI address, String folder) {
  public static final String SETTING = "dfs.namenode.lease-hard-limit-sec";
  public static final Duration LEAST = Duration.ofDays(365);

  /** A directory. In the store's folder it excuses silence, and at HDFS's root nobody is asked. */
  public static final String RECORD = "/leases-never-expire";

  private static final Pattern VALUE = Pattern.compile("<value>\\s*(\\d{1,18})\\s*</value>");

  /** The NameNode shows a value that it was given as an option too, but does not apply it. */
  private static final String FROM_A_FILE = ".xml</source>";

  void require() throws IOException {
    if (tree.stat(RECORD).isPresent()) {
      return;
    }
    boolean recorded = tree.stat(folder + RECORD).isPresent();
    for (InetSocketAddress nameNode : nameNodes()) {
      try {
        requireOf(nameNode);
      } catch (CannotTell e) {
        if (!recorded) {
          throw e;
        }
      }
    }
    if (!recorded) {
      tree.client().mkdirs(folder + RECORD, null, true);
    }
  }

  /**
   * Asks again, for a process that has started. Fails if the limit has been lowered, and is false
   * if some NameNode does not tell.
   */
  public boolean confirm() throws IOException {
    boolean isSure = true;
    for (InetSocketAddress nameNode :
        tree.stat(RECORD).isPresent() ? List.<InetSocketAddress>of() : nameNodes()) {
      try {
        requireOf(nameNode);
      } catch (CannotTell _) {
        isSure = false;
      }
    }
    return isSure;
  }

  private Collection<InetSocketAddress> nameNodes() {
    Map<String, InetSocketAddress> pair =
        DFSUtilClient.getHaNnRpcAddresses(tree.configuration()).get(address.getHost());
    return pair == null ? List.of(DFSUtilClient.getNNAddress(address)) : pair.values();
  }

  private void requireOf(InetSocketAddress nameNode) throws IOException {
    Configuration configuration = tree.configuration();
    URI page =
        DFSUtil.getInfoServer(nameNode, configuration, DFSUtil.getHttpClientScheme(configuration))
            .resolve("/conf?name=" + SETTING);
    String answer;
    try {
      answer = WebPages.fetch(page, configuration);
    } catch (IOException e) {
      throw unknown(page, e.toString());
    }
    Matcher value = VALUE.matcher(answer);
    if (!value.find()) {
      throw unknown(page, "it shows no number");
    }
    if (Long.parseLong(value.group(1)) < LEAST.toSeconds()) {
      throw new TooLow(
          ("the NameNode %s closes a dead writer's log after %s s, which can lose acknowledged"
                  + " writes. Set %s to 315360000 in its hdfs-site.xml, and restart it")
              .formatted(nameNode.getHostString(), value.group(1), SETTING));
    }
    if (!answer.contains(FROM_A_FILE)) {
      throw unknown(page, "it does not come from hdfs-site.xml");
    }
  }

  private CannotTell unknown(URI page, String why) {
    return new CannotTell(
        ("cannot learn a setting that keeps acknowledged writes from %s: %s. If every NameNode has"
                + " %s at a year or more in its hdfs-site.xml, say so with 'hdfs dfs -mkdir -p %s'")
            .formatted(page, why, SETTING, folder + RECORD));
  }

  /** A NameNode has said so itself. */
  public static final class TooLow extends IOException {
    private static final long serialVersionUID = 1;

    private TooLow(String message) {
      super(message);
    }
  }

  private static final class CannotTell extends IOException {
    private static final long serialVersionUID = 1;

    CannotTell(String message) {
      super(message);
    }
  }
}
