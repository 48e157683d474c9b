<?xml version="1.0" encoding="UTF-8"?>
<!-- The NameNode and DataNodes of a local cluster. docs/operating/hdfs.md explains the first group. -->
<configuration>
  <!-- What any HDFS needs, for a lost rack's logs to be fenced in seconds. -->
  <property><name>dfs.heartbeat.interval</name><value>1s</value></property>
  <property><name>dfs.namenode.stale.datanode.interval</name><value>2000</value></property>
  <property><name>dfs.namenode.stale.datanode.minimum.interval</name><value>2</value></property>
  <property><name>dfs.namenode.avoid.read.stale.datanode</name><value>true</value></property>
  <property><name>dfs.namenode.avoid.write.stale.datanode</name><value>true</value></property>
  <property><name>dfs.block.replicator.classname</name><value>org.apache.hadoop.hdfs.server.blockmanagement.BlockPlacementPolicyRackFaultTolerant</value></property>
  <property><name>dfs.client.socket-timeout</name><value>3000</value></property>
  <property><name>ipc.client.connect.timeout</name><value>3000</value></property>
  <property><name>ipc.client.connect.max.retries</name><value>1</value></property>
  <property><name>ipc.client.connect.max.retries.on.timeouts</name><value>0</value></property>

  <!-- All nodes have one address, so a DataNode's rack is in its host name. -->
  <property><name>net.topology.node.switch.mapping.impl</name><value>io.refloat.hdfs.local.RackInHostName</value></property>
  <property><name>dfs.namenode.datanode.registration.ip-hostname-check</name><value>false</value></property>
  <property><name>dfs.namenode.http-address</name><value>127.0.0.1:0</value></property>
  <property><name>dfs.datanode.http.address</name><value>127.0.0.1:0</value></property>
  <property><name>dfs.datanode.ipc.address</name><value>127.0.0.1:0</value></property>

  <!-- With few DataNodes, passing over the busy ones would leave too few. -->
  <property><name>dfs.namenode.redundancy.considerLoad</name><value>false</value></property>

  <!-- A restart need not wait for stragglers. -->
  <property><name>dfs.namenode.safemode.extension</name><value>0</value></property>

  <!-- Two things for which Hadoop would otherwise keep starting programs. -->
  <property><name>fs.getspaceused.classname</name><value>org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.ReplicaCachingGetSpaceUsed</value></property>
  <property><name>hadoop.security.group.mapping</name><value>org.apache.hadoop.security.NullGroupsMapping</value></property>
</configuration>
