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

  <artifactId>refloat-hdfs</artifactId>
  <description>SharedStorage on HDFS. No module depends on this one: it is loaded when it is asked for.</description>

  <dependencies>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-api</artifactId>
      <version>${hadoop.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-runtime</artifactId>
      <version>${hadoop.version}</version>
    </dependency>
    <dependency>
      <!-- The NameNode and DataNodes of local clusters. -->
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-minicluster</artifactId>
      <version>${hadoop.version}</version>
    </dependency>
  </dependencies>

  <profiles>
    <!-- Gathering jars would ask for this one too, which ./refloat does not build. -->
    <profile>
      <id>tests</id>
      <activation>
        <property>
          <name>!refloat.lib</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>io.refloat</groupId>
          <artifactId>refloat-storage</artifactId>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
    <!-- ./refloat gathers what it does not have already into the folder that it names. -->
    <profile>
      <id>launcher</id>
      <activation>
        <property>
          <name>refloat.lib</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>compile</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <excludeGroupIds>io.refloat,org.slf4j,org.jspecify</excludeGroupIds>
                  <outputDirectory>${refloat.lib}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
