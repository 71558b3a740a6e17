<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-runtime</artifactId>
  <description>The event loop, through which a node sees time, chance and threads.</description>
</project>
