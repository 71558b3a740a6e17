<?xml version="1.0" encoding="UTF-8"?>
<!-- What the release archive holds. Paths are relative to the tools module, which builds it. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats><format>tar.gz</format></formats>
  <files>
    <file>
      <source>../payledger</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>LICENSE</include>
        <include>clients/**</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <!-- The README and the docs link to these. -->
        <include>journal/**</include>
        <include>server/src/main/resources/openapi.yaml</include>
        <include>ledger/src/main/java/org/payledger/ledger/gateway/operations/KeyedRequests.java</include>
        <include>ledger/src/main/java/org/payledger/ledger/shard/Shard.java</include>
        <include>ledger/src/main/java/org/payledger/ledger/shard/accounts/Postings.java</include>
        <include>server/src/main/java/org/payledger/server/host/WritePath.java</include>
      </includes>
      <excludes>
        <exclude>deploy/archive.xml</exclude>
        <!-- Its jar is in lib. -->
        <exclude>clients/java/**</exclude>
        <exclude>%regex[clients/(.*/)?(generated|node_modules|dist|build|[^/]*cache[^/]*|[^/]*egg-info)(/.*)?]</exclude>
      </excludes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <fileMode>0644</fileMode>
    </dependencySet>
  </dependencySets>
</assembly>
