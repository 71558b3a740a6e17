<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-chaos</artifactId>
  <description>The fault test, its model of the ledger, and the drill against a simulated processor.</description>

  <dependencies>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-commands</artifactId>
    </dependency>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-testkit</artifactId>
    </dependency>
  </dependencies>
</project>
