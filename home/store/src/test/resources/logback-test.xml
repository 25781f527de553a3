<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0} %msg%n%ex{8}</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${ratis.level:-OFF}"/>
  <logger name="tidemark.store.raftfiles.LogRepair" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>
