<?xml version="1.0" encoding="UTF-8"?>
<!-- Only names HBase's jars. It is no module of the main build, which must not download them. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.refloat</groupId>
  <artifactId>hbase-comparison</artifactId>
  <version>1</version>
  <dependencies>
    <!-- Brings the versions of HDFS and ZooKeeper that this release was built against. -->
    <dependency>
      <groupId>org.apache.hbase</groupId>
      <artifactId>hbase-server</artifactId>
      <version>2.6.4-hadoop3</version>
    </dependency>
  </dependencies>
</project>
