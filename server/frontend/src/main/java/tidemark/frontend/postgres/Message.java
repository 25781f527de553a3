package tidemark.frontend.postgres;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.Groundwork;
import tidemark.frontend.session.Prepared;
import tidemark.frontend.session.SentCommand;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.session.Values;
import tidemark.frontend.wire.ArgumentBounds;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.Request;
import tidemark.passthrough.wire.FramedMessage;

/**
 * A message from a client that has logged in. One that creates something remembers it, so that what
 * a look ahead made of the message is what its turn finds.
 */
sealed class Message extends Request {
  /** Stands in for one that is malformed. */
  private static final FramedMessage NONSENSE = FramedMessage.of('?', _ -> {});

  long arrivalNanos;

  private Message(FramedMessage framed) {
    super(framed, StandardCharsets.UTF_8);
  }

  static Message of(FramedMessage framed) {
    if (framed.type() == 'F') {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "the FunctionCall message is not supported");
    }
    try {
      return switch (framed.type()) {
        case 'Q' -> new SimpleQuery(framed);
        case 'P' -> new Parse(framed);
        case 'B' -> new Bind(framed);
        default -> new Message(framed);
      };
    } catch (SqlException malformed) {
      return new Invalid(malformed);
    }
  }

  /** Throws if the transaction has failed, or else what a look ahead kept for the command. */
  private static void rethrow(
      @Nullable SqlException kept, StatementContext scope, SentCommand command) {
    scope.requireUsable(command);
    if (kept != null) {
      throw kept;
    }
  }

  /** A message with SQL in it. */
  abstract static sealed class Text extends Message {
    private @Nullable Groundwork groundwork;
    private @Nullable SqlException refusal;

    Runnable onTurn = () -> {};

    Text(FramedMessage framed) {
      super(framed);
    }

    @Override
    protected void onRemoved() {
      onTurn.run();
    }

    abstract String sql();

    /** Parses the text, and keeps its commands. */
    abstract List<SentCommand> parse(String sql);

    /** Does the parsing and planning that its turn would do, and keeps any error for then. */
    final void prepareAhead(Groundwork work) {
      try {
        work.prepare(sql(), this::parse);
        groundwork = work;
      } catch (SqlException error) {
        refusal = error;
      }
    }

    final void requireParsed(boolean isParsed) {
      if (refusal != null) {
        throw refusal;
      }
      if (!isParsed) {
        parse(sql());
      }
    }

    /** The memory of what was made ahead. */
    final long preparedBytes() {
      return groundwork == null ? 0 : groundwork.bytes();
    }
  }

  static final class SimpleQuery extends Text {
    private @Nullable List<SentCommand> commands;
    private @Nullable Portal[] portals = {};
    private @Nullable SqlException failure;
    private int failingIndex;

    /** The statement whose turn it is. */
    int position;

    SimpleQuery(FramedMessage framed) {
      super(framed);
    }

    @Override
    String sql() {
      Fields fields = rest();
      String sql = fields.string();
      fields.end();
      return sql;
    }

    @Override
    List<SentCommand> parse(String sql) {
      commands = SentCommand.allOf(sql);
      portals = new Portal[commands.size()];
      return commands;
    }

    /** Throws if any statement is malformed, so that none of them runs. */
    int statementCount() {
      requireParsed(commands != null);
      return portals.length;
    }

    @Nullable Portal portal(int index, StatementContext scope) {
      if (index == failingIndex) {
        rethrow(failure, scope, Objects.requireNonNull(commands).get(index));
      }
      Portal portal = portals[index];
      if (portal == null || !portal.suits(scope)) {
        Execution execution = scope.bindLiterals(Objects.requireNonNull(commands).get(index));
        portal = execution == null ? null : new Portal(execution, null, Formats.TEXT, 0);
        portals[index] = portal;
      }
      return portal;
    }

    void failAt(int index, SqlException error) {
      failingIndex = index;
      failure = error;
    }

    long resultBytes() {
      Portal portal = position < portals.length ? portals[position] : null;
      return portal == null ? 0 : portal.heldBytes();
    }

    void advance() {
      portals[position++] = null;
    }
  }

  static final class Parse extends Text {
    final String sql;
    private final List<Integer> typeOids;
    private @Nullable SentCommand command;
    private @Nullable ClientStatement made;
    @Nullable SqlException failure;

    Parse(FramedMessage framed) {
      super(framed);
      Fields fields = rest();
      sql = fields.string();
      typeOids = fields.oids();
      fields.end();
    }

    @Override
    String sql() {
      return sql;
    }

    @Override
    List<SentCommand> parse(String text) {
      command = SentCommand.of(text, typeOids.stream().map(Formats::parameterType).toList());
      return List.of(command);
    }

    @Nullable ClientStatement statement(StatementContext scope) {
      requireParsed(command != null);
      SentCommand parsed = Objects.requireNonNull(command);
      rethrow(failure, scope, parsed);
      if (made == null) {
        Prepared prepared = scope.prepare(parsed);
        made = prepared == null ? null : new ClientStatement(prepared, !statement.isEmpty());
      }
      return made;
    }
  }

  static final class Bind extends Message {
    private final Formats parameterFormats;
    final Formats resultFormats;
    private final int valueCount;
    private @Nullable Portal made;
    @Nullable SqlException failure;

    Bind(FramedMessage framed) {
      super(framed);
      Fields fields = rest();
      parameterFormats = Formats.read(fields);
      valueCount = fields.count();
      valuesStart = fields.position();
      for (int i = 0; i < valueCount; i++) {
        int length = fields.int32();
        fields.skip(length == -1 ? 0 : length);
      }
      resultFormats = Formats.read(fields);
      fields.end();
    }

    @Nullable Portal portal(ClientStatement statement, StatementContext scope) {
      rethrow(failure, scope, statement.prepared().command());
      if (made == null || !statement.equals(made.statement) || !made.suits(scope)) {
        Execution execution = scope.bind(statement.prepared(), valuesFor(statement));
        made = execution == null ? null : portalOf(execution, statement);
      }
      return made;
    }

    /** It holds the values twice: as they were sent, and encoded. */
    Portal portalOf(Execution execution, ClientStatement statement) {
      return new Portal(execution, statement, resultFormats, 2 * heldBytes());
    }

    Values valuesFor(ClientStatement statement) {
      return new Bound(this, statement);
    }

    private record Bound(Bind bind, ClientStatement statement) implements Values {
      @Override
      public byte[] encode(Prepared prepared, ZoneId zone) {
        return bind.arguments(statement, prepared, zone);
      }

      @Override
      public int sentBytes() {
        return bind.heldBytes();
      }

      @Override
      public Supplier<byte[]> encoder(Prepared prepared, ZoneId zone) {
        Fields values = bind.checkedValues(statement, prepared);
        return () ->
            ArgumentBounds.read(values, bind.parameterFormats, prepared.parameterTypes(), zone);
      }
    }

    /** The values as one row. Throws if the message does not fit the statement. */
    byte[] arguments(ClientStatement statement, Prepared prepared, ZoneId zone) {
      return ArgumentBounds.read(
          checkedValues(statement, prepared), parameterFormats, prepared.parameterTypes(), zone);
    }

    private Fields checkedValues(ClientStatement statement, Prepared prepared) {
      statement.follow(prepared);
      resultFormats.require(prepared.columns().size(), "result columns");
      List<SqlType> types = prepared.parameterTypes();
      if (valueCount != types.size()) {
        throw Fields.violation(
            "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
                .formatted(valueCount, this.statement, types.size()));
      }
      parameterFormats.require(valueCount, "parameters");

      statement.requireBinaryTypes(rest(), parameterFormats);
      return rest();
    }
  }

  /** A well-framed message that makes no sense. It fails in its turn, like a bad statement. */
  static final class Invalid extends Message {
    final SqlException error;

    Invalid(SqlException error) {
      super(NONSENSE);
      this.error = error;
    }
  }
}
