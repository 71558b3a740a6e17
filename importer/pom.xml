<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.payledger</groupId>
    <artifactId>payledger</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>payledger-importer</artifactId>
  <description>The builder that makes a new ledger from the history of an old one. No node depends on it.</description>

  <dependencies>
    <dependency>
      <groupId>org.payledger</groupId>
      <artifactId>payledger-commands</artifactId>
    </dependency>
  </dependencies>
</project>
