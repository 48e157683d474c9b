<?xml version="1.0" encoding="UTF-8"?>
<!-- Where Refloat's client of HDFS differs from Hadoop's defaults. HADOOP_CONF_DIR overrides these. -->
<configuration>
  <!-- Every call ends in seconds. Left alone, one to a silent machine takes a quarter of an hour. -->
  <property><name>ipc.client.rpc-timeout.ms</name><value>10000</value></property>
  <property><name>ipc.client.connect.timeout</name><value>3000</value></property>
  <property><name>ipc.client.connect.max.retries</name><value>0</value></property>
  <property><name>ipc.client.connect.max.retries.on.timeouts</name><value>0</value></property>
  <property><name>dfs.client.failover.max.attempts</name><value>6</value></property>
  <property><name>dfs.client.failover.sleep.max.millis</name><value>2000</value></property>
  <property><name>dfs.client.socket-timeout</name><value>3000</value></property>
  <property><name>dfs.datanode.socket.write.timeout</name><value>3000</value></property>

  <!-- A read passes over a silent DataNode, and does not sleep for seconds before it looks for another. -->
  <property><name>dfs.client.hedged.read.threadpool.size</name><value>256</value></property>
  <property><name>dfs.client.hedged.read.threshold.millis</name><value>100</value></property>
  <property><name>dfs.client.retry.window.base</name><value>100</value></property>
  <property><name>dfs.client.retry.interval-ms.get-last-block-length</name><value>100</value></property>

  <!-- A close waits for the DataNodes' reports, which take milliseconds and not the default's 400. -->
  <property><name>dfs.client.block.write.locateFollowingBlock.initial.delay.ms</name><value>5</value></property>
  <property><name>dfs.client.block.write.locateFollowingBlock.retries</name><value>11</value></property>

  <!-- At every failure of a pipeline, which lets LivePipelines look at the DataNodes that are kept. -->
  <property><name>dfs.client.block.write.replace-datanode-on-failure.policy</name><value>ALWAYS</value></property>

  <!-- A file goes on with two copies when there is no DataNode to take the third. -->
  <property><name>dfs.client.block.write.replace-datanode-on-failure.min-replication</name><value>2</value></property>
</configuration>
