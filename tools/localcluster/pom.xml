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

  <artifactId>refloat-localcluster</artifactId>
  <description>A cluster on one machine, with a process for each node.</description>

  <dependencies>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <!-- Nodes get the same options as the JVM that ./refloat starts. -->
      <resource>
        <directory>../../scripts</directory>
        <includes>
          <include>jvm.options</include>
        </includes>
        <targetPath>io/refloat/localcluster</targetPath>
      </resource>
    </resources>
  </build>
</project>
