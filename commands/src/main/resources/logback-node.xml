<!-- A node logs one JSON object a line to standard error. -Dpayledger.log.level=debug shows more. -->
<configuration>
  <turboFilter class="org.payledger.tools.cluster.RehearsalLogFilter"/>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withMessage>false</withMessage>
      <withArguments>false</withArguments>
      <withFormattedMessage>true</withFormattedMessage>
    </encoder>
  </appender>
  <appender name="queue" class="org.payledger.tools.cluster.LogQueue">
    <appender-ref ref="json"/>
  </appender>
  <logger name="org.payledger" level="${payledger.log.level:-info}"/>
  <root level="warn">
    <appender-ref ref="queue"/>
  </root>
</configuration>
