<?xml version="1.0" encoding="UTF-8"?>
<!-- Apart from daemons.xml, because the NameNode takes this setting only from Hadoop's default resources. -->
<configuration>
  <!-- Or the NameNode would itself close a dead writer's log after 20 minutes, at its shortest copy. -->
  <property><name>dfs.namenode.lease-hard-limit-sec</name><value>315360000</value></property>
</configuration>
