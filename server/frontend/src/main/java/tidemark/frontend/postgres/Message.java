package tidemark.frontend.postgres;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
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

/**
 * A message from a client that has logged in. One that creates something remembers it, so that what
 * a look ahead made of the message is what its turn finds.
 */
abstract sealed class Message {
  /** Roughly what the objects around a queued message take. */
  private static final int OVERHEAD_BYTES = 96;

  static final Sync SYNC = new Sync();
  static final Flush FLUSH = new Flush();

  private final int bytes;

  Message(int bodyBytes) {
    bytes = OVERHEAD_BYTES + bodyBytes;
  }

  final int heldBytes() {
    return bytes;
  }

  /** Whether a client may be waiting for answers after it has sent this. */
  final boolean endsGroup() {
    return this == SYNC || this == FLUSH || this instanceof SimpleQuery || this instanceof Last;
  }

  /** Throws if the transaction has failed, or else what a look ahead kept for the command. */
  private static void rethrow(
      @Nullable SqlException kept, StatementContext scope, SentCommand command) {
    scope.requireUsable(command);
    if (kept != null) {
      throw kept;
    }
  }

  static final class Sync extends Message {
    private Sync() {
      super(0);
    }
  }

  static final class Flush extends Message {
    private Flush() {
      super(0);
    }
  }

  /** A message with SQL in it. */
  abstract static sealed class Text extends Message {
    private @Nullable Groundwork groundwork;
    private @Nullable SqlException refusal;

    Text(int bodyBytes) {
      super(bodyBytes);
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
    private final byte[] body;
    private @Nullable List<SentCommand> commands;
    private @Nullable Portal[] portals = {};
    private @Nullable SqlException failure;
    private int failingIndex;

    /** The statement whose turn it is. */
    int position;

    SimpleQuery(byte[] body) {
      super(body.length);
      this.body = body;
    }

    @Override
    String sql() {
      Fields fields = new Fields(body);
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
    final String name;
    final String sql;
    private final int[] typeOids;
    private @Nullable SentCommand command;
    private @Nullable ClientStatement statement;
    @Nullable SqlException failure;

    Parse(Fields fields) {
      super(fields.remaining());
      name = fields.name();
      sql = fields.string();
      typeOids = new int[fields.count()];
      Arrays.setAll(typeOids, i -> fields.int32());
    }

    @Override
    String sql() {
      return sql;
    }

    @Override
    List<SentCommand> parse(String text) {
      command = SentCommand.of(text, parameterTypes());
      return List.of(command);
    }

    @Nullable ClientStatement statement(StatementContext scope) {
      requireParsed(command != null);
      SentCommand parsed = Objects.requireNonNull(command);
      rethrow(failure, scope, parsed);
      if (statement == null) {
        Prepared prepared = scope.prepare(parsed);
        statement = prepared == null ? null : new ClientStatement(prepared, !name.isEmpty());
      }
      return statement;
    }

    private List<SqlType> parameterTypes() {
      SqlType[] types = new SqlType[typeOids.length];
      Arrays.setAll(types, i -> Formats.parameterType(typeOids[i]));
      return List.of(types);
    }
  }

  static final class Bind extends Message {
    final String portalName;
    final String statementName;
    private final Formats parameterFormats;
    final Formats resultFormats;
    private final int valueCount;
    private byte[] body;
    private int valuesStart;
    private int valuesEnd;
    private @Nullable Portal portal;
    @Nullable SqlException failure;

    Bind(Fields fields) {
      super(fields.remaining());
      portalName = fields.name();
      statementName = fields.name();
      parameterFormats = Formats.read(fields);
      valueCount = fields.count();
      body = fields.array();
      valuesStart = fields.position();
      for (int i = 0; i < valueCount; i++) {
        int length = fields.int32();
        fields.skip(length == -1 ? 0 : length);
      }
      valuesEnd = fields.position();
      resultFormats = Formats.read(fields);
    }

    @Nullable Portal portal(ClientStatement statement, StatementContext scope) {
      rethrow(failure, scope, statement.prepared().command());
      if (portal == null || !statement.equals(portal.statement) || !portal.suits(scope)) {
        Execution execution = scope.bind(statement.prepared(), valuesFor(statement));
        portal = execution == null ? null : portalOf(execution, statement);
      }
      return portal;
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

    /** Copies the values out of a buffer that is about to be reused. */
    void keepValues() {
      body = Arrays.copyOfRange(body, valuesStart, valuesEnd);
      valuesStart = 0;
      valuesEnd = body.length;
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
                .formatted(valueCount, statementName, types.size()));
      }
      parameterFormats.require(valueCount, "parameters");

      statement.requireBinaryTypes(new Fields(body, valuesStart, valuesEnd), parameterFormats);
      return new Fields(body, valuesStart, valuesEnd);
    }
  }

  /** A Describe or a Close, of a portal or of a prepared statement. */
  abstract static sealed class Named extends Message {
    final boolean ofPortal;
    final String name;

    Named(Fields fields) {
      super(fields.remaining());
      int kind = fields.int8();
      if (kind != 'P' && kind != 'S') {
        throw Fields.violation("invalid subtype " + kind + " in a Describe or Close message");
      }
      ofPortal = kind == 'P';
      name = fields.name();
    }
  }

  static final class Describe extends Named {
    /** Nearly every Describe is this one, so it is decoded once. */
    static final Describe UNNAMED = new Describe(new Fields(new byte[] {'P', 0}));

    Describe(Fields fields) {
      super(fields);
    }
  }

  static final class Close extends Named {
    Close(Fields fields) {
      super(fields);
    }
  }

  static final class Execute extends Message {
    /** Nearly every Execute is this one, so it is decoded once. */
    static final Execute UNNAMED = new Execute(new Fields(new byte[5]));

    final String portalName;
    final long maxRows;

    Execute(Fields fields) {
      super(fields.remaining());
      portalName = fields.name();
      int limit = fields.int32();
      maxRows = limit > 0 ? limit : Long.MAX_VALUE;
    }
  }

  static final class CopyData extends Message {
    final byte[] bytes;

    CopyData(byte[] bytes) {
      super(bytes.length);
      this.bytes = bytes;
    }
  }

  /** A CopyDone, or with a failure a CopyFail. */
  static final class CopyEnd extends Message {
    final @Nullable String failure;

    CopyEnd(@Nullable String failure) {
      super(failure == null ? 0 : failure.length());
      this.failure = failure;
    }
  }

  /** A well-framed message that makes no sense. It fails in its turn, like a bad statement. */
  static final class Invalid extends Message {
    final SqlException error;

    Invalid(SqlException error) {
      super(error.getMessage().length());
      this.error = error;
    }
  }

  /** A Terminate, or with an error the point at which the framing was lost. */
  static final class Last extends Message {
    final @Nullable SqlException error;

    Last(@Nullable SqlException error) {
      super(0);
      this.error = error;
    }
  }
}
