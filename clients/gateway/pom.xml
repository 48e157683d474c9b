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

  <artifactId>refloat-gateway</artifactId>
  <description>Cloud Bigtable's API on top of the client. No module depends on this one: it is loaded when it is asked for.</description>

  <dependencies>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.api.grpc</groupId>
      <artifactId>grpc-google-cloud-bigtable-v2</artifactId>
      <version>${bigtable.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.api.grpc</groupId>
      <artifactId>grpc-google-cloud-bigtable-admin-v2</artifactId>
      <version>${bigtable.version}</version>
    </dependency>
    <dependency>
      <groupId>io.refloat</groupId>
      <artifactId>refloat-filter</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- Whoever only runs a gateway need not fetch these. -->
    <profile>
      <id>tests</id>
      <activation>
        <property>
          <name>!refloat.lib</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <!-- The nodes of local clusters. -->
          <groupId>io.refloat</groupId>
          <artifactId>refloat-cli</artifactId>
          <version>${project.version}</version>
          <scope>test</scope>
        </dependency>
        <dependency>
          <groupId>io.refloat</groupId>
          <artifactId>refloat-drill</artifactId>
          <scope>test</scope>
        </dependency>
        <dependency>
          <groupId>com.google.cloud</groupId>
          <artifactId>google-cloud-bigtable</artifactId>
          <version>${bigtable.version}</version>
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
                  <includeGroupIds>com.google.api</includeGroupIds>
                  <excludeArtifactIds>proto-google-common-protos</excludeArtifactIds>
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
