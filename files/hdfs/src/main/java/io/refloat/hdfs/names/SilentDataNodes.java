package io.refloat.hdfs.names;

import io.refloat.environment.Environment;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.ipc.RPC;

/**
 * Finds the DataNodes that would keep a pipeline waiting, by calling each. One that refuses the
 * call is not silent: Hadoop's client gets past it at once. One whose disk hangs is. Thread-safe.
 */
final class SilentDataNodes {
  /** Beyond the time that the quickest takes, so that a slow machine does not silence them all. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** While a question is open, nobody waits for the same DataNode anew, and its return is seen. */
  private static final Duration KEEP_ASKING = Duration.ofSeconds(30);

  private static final Duration BETWEEN_CALLS = Duration.ofMillis(100);

  private record Question(long askedNanos, CompletableFuture<Void> answer) {}

  private final DFSClient client;
  private final HungDisks disks;
  private final Configuration configuration;
  private final Environment environment;
  private final Map<DatanodeInfo, Question> open = new ConcurrentHashMap<>();
  private final Set<DatanodeInfo> refusing = ConcurrentHashMap.newKeySet();

  SilentDataNodes(
      DFSClient client, HungDisks disks, Configuration configuration, Environment environment) {
    this.client = client;
    this.disks = disks;
    this.configuration = configuration;
    this.environment = environment;
  }

  List<DatanodeInfo> among(DatanodeInfo[] nodes) throws InterruptedException {
    long start = environment.nanos();
    List<Question> questions = Stream.of(nodes).map(this::questionTo).toList();
    var answers = questions.stream().map(Question::answer).toArray(CompletableFuture[]::new);
    comes(CompletableFuture.anyOf(answers), Duration.ofMillis(client.getConf().getSocketTimeout()));
    Duration allowed = PATIENCE.plus(environment.since(start).multipliedBy(2));
    var silent = new ArrayList<DatanodeInfo>();
    for (int i = 0; i < nodes.length; i++) {
      Question question = questions.get(i);
      if (disks.isHung(nodes[i])
          || !comes(question.answer(), allowed.minus(environment.since(question.askedNanos())))) {
        silent.add(nodes[i]);
      }
    }
    return silent;
  }

  /** The silent ones, and those at whose port nobody listens. */
  List<DatanodeInfo> orRefusalAmong(DatanodeInfo[] nodes) throws InterruptedException {
    List<DatanodeInfo> silent = among(nodes);
    return Stream.of(nodes).filter(it -> silent.contains(it) || refusing.contains(it)).toList();
  }

  private boolean comes(CompletableFuture<?> answer, Duration within) throws InterruptedException {
    try {
      environment.await(answer, within.isNegative() ? Duration.ZERO : within);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    }
  }

  private Question questionTo(DatanodeInfo node) {
    var question = new Question(environment.nanos(), new CompletableFuture<>());
    Question earlier = open.putIfAbsent(node, question);
    if (earlier != null) {
      return earlier;
    }
    environment.startDedicated("hdfs-ask " + node, () -> keepAsking(node, question));
    return question;
  }

  private void keepAsking(DatanodeInfo node, Question question) {
    try {
      while (environment.since(question.askedNanos()).compareTo(KEEP_ASKING) < 0) {
        if (answers(node)) {
          question.answer().complete(null);
          return;
        }
        environment.sleep(BETWEEN_CALLS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      open.remove(node);
    }
  }

  private boolean answers(DatanodeInfo node) {
    DfsClientConf settings = client.getConf();
    try {
      ClientDatanodeProtocol dataNode =
          DFSUtilClient.createClientDatanodeProtocolProxy(
              node,
              configuration,
              settings.getSocketTimeout(),
              settings.isConnectToDnViaHostname());
      try {
        dataNode.getDatanodeInfo();
      } finally {
        RPC.stopProxy(dataNode);
      }
      refusing.remove(node);
      return true;
    } catch (IOException | RuntimeException e) {
      if (e instanceof ConnectException) {
        refusing.add(node);
      } else {
        refusing.remove(node);
      }
      boolean silent = e instanceof SocketTimeoutException || e instanceof NoRouteToHostException;
      if (silent || e instanceof ConnectException) {
        disks.forgetLinksTo(node);
      }
      return !silent;
    }
  }
}
