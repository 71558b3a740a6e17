<!-- Commands print their results themselves, so only warnings are logged. A node uses logback-node.xml. -->
<configuration>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>%level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <root level="${payledger.log.level:-warn}">
    <appender-ref ref="text"/>
  </root>
</configuration>
