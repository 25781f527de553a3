package tidemark.frontend.http;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;
import tidemark.passthrough.wire.FramedMessage;

/**
 * The groups of messages that run one request. A JSON array may be spelt as SQL's only for an array
 * type, since another would take {@code {}} for a value of its own. So a request with an array
 * first asks for its parameters' types, and then which of those that Tidemark does not know are
 * arrays.
 */
final class QueryRounds {
  private enum Round {
    NONE,
    DESCRIPTION,
    LOOK_UP,
    EXECUTION
  }

  private final String sql;
  private final List<QueryParameter> parameters;
  private final Set<Integer> otherArrays = new HashSet<>();
  private List<Integer> types = List.of();
  private Round round = Round.NONE;

  QueryRounds(String sql, List<QueryParameter> parameters) {
    this.sql = sql;
    this.parameters = parameters;
  }

  boolean isInLast() {
    return round == Round.EXECUTION;
  }

  byte[] next() {
    if (round == Round.NONE && parameters.stream().anyMatch(QueryParameter::dependsOnType)) {
      round = Round.DESCRIPTION;
      return join(
          FramedMessage.parse("", sql, List.of()),
          FramedMessage.about('D', 'S', ""),
          FramedMessage.SYNC);
    }
    String unknown = round == Round.DESCRIPTION ? unknownTypes() : "";
    if (!unknown.isEmpty()) {
      round = Round.LOOK_UP;
      return FramedMessage.query(
              """
              SELECT oid FROM pg_catalog.pg_type WHERE typcategory OPERATOR(pg_catalog.=) 'A'
                AND oid OPERATOR(pg_catalog.=) ANY ('{%s}'::pg_catalog.oid[])
              """
                  .formatted(unknown))
          .bytes();
    }
    round = Round.EXECUTION;
    return parameters.isEmpty()
        ? FramedMessage.query(sql).bytes()
        : join(
            FramedMessage.parse("", sql, declaredTypes()),
            FramedMessage.bind("", "", values()),
            FramedMessage.DESCRIBE,
            FramedMessage.EXECUTE,
            FramedMessage.SYNC);
  }

  /** Gives false for a reply that bears on the response. */
  boolean takes(FramedMessage reply) {
    if (isInLast() || reply.type() == 'E' || reply.type() == 'Z') {
      return false;
    }
    if (reply.type() == 't') {
      ByteBuffer body = reply.body();
      types = Stream.generate(body::getInt).limit(body.getChar()).toList();
    } else if (reply.type() == 'D') {
      otherArrays.add(Integer.parseUnsignedInt(Objects.requireNonNull(reply.values().getFirst())));
    }
    return true;
  }

  private String unknownTypes() {
    return IntStream.range(0, Math.min(types.size(), parameters.size()))
        .filter(i -> parameters.get(i).dependsOnType() && SqlType.ofOid(types.get(i)) == null)
        .mapToObj(i -> Integer.toUnsignedString(types.get(i)))
        .distinct()
        .collect(Collectors.joining(","));
  }

  /**
   * The description may be from before a migration, so a value that was declared by it could be cut
   * to an old type. Only an empty array needs that, as it has nothing to cut and looks like JSON.
   */
  private List<Integer> declaredTypes() {
    return IntStream.range(0, Math.min(types.size(), parameters.size()))
        .mapToObj(
            i ->
                "{}".equals(parameters.get(i).asArray()) && isArray(types.get(i))
                    ? types.get(i)
                    : 0)
        .toList();
  }

  private List<@Nullable String> values() {
    List<@Nullable String> values = new ArrayList<>();
    for (int i = 0; i < parameters.size(); i++) {
      QueryParameter parameter = parameters.get(i);
      boolean isArray = parameter.dependsOnType() && i < types.size() && isArray(types.get(i));
      values.add(isArray ? parameter.asArray() : parameter.asSent());
    }
    return values;
  }

  private boolean isArray(int oid) {
    SqlType type = SqlType.ofOid(oid);
    return type != null ? type.isArray() : otherArrays.contains(oid);
  }

  private static byte[] join(FramedMessage... messages) {
    ByteWriter all = new ByteWriter();
    Stream.of(messages).forEach(message -> all.raw(message.bytes()));
    return all.toBytes();
  }
}
