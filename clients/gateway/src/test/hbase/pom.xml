<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <groupId>io.refloat</groupId>
  <artifactId>refloat-hbase-client-test</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <description>The class path of HBaseClient.java. It has no parent, since our versions of gRPC and protobuf would break it.</description>

  <!-- scripts/install-bigtable-clients also fetches an old version, by setting these. -->
  <properties>
    <library>bigtable-hbase-2.x-hadoop</library>
    <library.version>2.15.6</library.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.google.cloud.bigtable</groupId>
      <artifactId>${library}</artifactId>
      <version>${library.version}</version>
    </dependency>
  </dependencies>
</project>
