<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-node</artifactId>
  <description>A whole node: the cluster's management, the audit, shipping to the archive, and the process.</description>

  <dependencies>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-stripe</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-server</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>3.0.9</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-testkit</artifactId>
    </dependency>
  </dependencies>
</project>
