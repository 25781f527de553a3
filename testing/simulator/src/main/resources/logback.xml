<configuration>
  <turboFilter class="tidemark.simulator.UnexpectedExceptions"/>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%msg%n</pattern>
    </encoder>
  </appender>
  <root level="${simulator.log:-OFF}">
    <appender-ref ref="out"/>
  </root>
</configuration>
