<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-simulator</artifactId>
  <description>Machines, disks and a network for tests, whose faults a seed replays exactly.</description>

  <dependencies>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-net</artifactId>
    </dependency>
  </dependencies>
</project>
