<configuration>
  <appender name="err" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>%d{ss.SSS} %level [%thread] %logger{0} %msg%n</pattern></encoder>
  </appender>
  <root level="${log:-OFF}"><appender-ref ref="err"/></root>
</configuration>
