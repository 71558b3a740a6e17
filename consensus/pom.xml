<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-consensus</artifactId>
  <description>A shard's replicated log.</description>

  <properties>
    <!-- Full speed, for the simulation. -->
    <test.jit>-XX:TieredStopAtLevel=4</test.jit>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-net</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-simulator</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-testkit</artifactId>
    </dependency>
  </dependencies>
</project>
