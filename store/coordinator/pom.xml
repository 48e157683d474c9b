<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.refloat</groupId>
    <artifactId>refloat</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>refloat-coordinator</artifactId>
  <description>Cluster state, its procedures, placement and failure detection.</description>

  <dependencies>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-procedure</artifactId>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-backup</artifactId>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-storage</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
