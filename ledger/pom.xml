<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-ledger</artifactId>
  <description>The ledger's rules and cross-shard protocol: deterministic, with no network, disk or clock.</description>

  <properties>
    <!-- Full speed, for the simulation. -->
    <test.jit>-XX:TieredStopAtLevel=4</test.jit>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-codec</artifactId>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-testkit</artifactId>
    </dependency>
  </dependencies>
</project>
