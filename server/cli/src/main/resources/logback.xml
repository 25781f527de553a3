<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <include resource="tidemark/cli/log-${TIDEMARK_LOG_FORMAT:-text}.xml"/>

  <logger name="tidemark" level="${TIDEMARK_LOG_LEVEL:-INFO}"/>
  <!-- These warn at each attempt to reach a replica that is down. The store says it once in a while. -->
  <logger name="org.apache.ratis.grpc.server.GrpcLogAppender" level="ERROR"/>
  <logger name="org.apache.ratis.grpc.server.GrpcServerProtocolService" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
