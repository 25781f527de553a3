<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- A message may quote a client's text, which must not be able to start a line of its own. -->
  <property name="line"
      value="%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %replace(%msg){'\p{Cntrl}',' '}%n"/>

  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>${line}</pattern>
    </encoder>
  </appender>
  <appender name="causes-only" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>${line}%ex{0}</pattern>
    </encoder>
  </appender>

  <logger name="tidemark" level="${TIDEMARK_LOG_LEVEL:-INFO}"/>
  <!-- Raft would print a stack trace for each attempt to reach a replica that is down. -->
  <logger name="org.apache.ratis" additivity="false">
    <appender-ref ref="causes-only"/>
  </logger>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
