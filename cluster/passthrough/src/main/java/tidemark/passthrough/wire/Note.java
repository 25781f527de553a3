package tidemark.passthrough.wire;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;

/**
 * A message of Tidemark's own among PostgreSQL's. A stream starts with {@link Check}, which has one
 * answer, or with {@link Open}, after which it carries a session's messages.
 */
public sealed interface Note {
  /** No message of PostgreSQL's has this type. */
  char TYPE = '#';

  /** A note that comes before replies which need a token. */
  sealed interface Covering {
    Coverage coverage();

    default long token() {
      return coverage().token();
    }
  }

  /** Asks whether PostgreSQL takes a login. */
  record Check(PostgresLogin login) implements Note {}

  /**
   * The same for one session, which shares what a login trigger sets with no other that asks so.
   */
  record CheckAlone(PostgresLogin login) implements Note {}

  /**
   * It does.
   *
   * @param ageNanos how long ago it did
   * @param neededPassword false if it took the login on trust, whatever password that has
   * @param mark where {@link RoleNews} stood by then
   * @param verifier as in {@link PasswordWanted}
   * @param role the role's id, or 0 if it is not known
   * @param ticket home's signed word for all this, if the password may expire; else empty
   * @param suitsAnyGateway false if its connections are few, or hard to replace
   */
  record Admitted(
      Profile profile,
      TriggerRun run,
      long ageNanos,
      boolean neededPassword,
      long mark,
      Watch watch,
      String verifier,
      long role,
      byte[] ticket,
      boolean suitsAnyGateway)
      implements Note {}

  /** How a site can tell that a login is still good. */
  enum Watch {
    /** It is, for as long as {@link RoleNews} spares the role. */
    BY_NEWS,
    BY_TRYING,
    /**
     * Another service checks the password, which may expire. Open sessions go on, as they would in
     * PostgreSQL, for as long as the role may log in.
     */
    ROLE_ONLY,
    /**
     * The password may be another service's or PostgreSQL's own, and the news would miss a change
     * to that. So it is tried until it proves to be the former.
     */
    UNTIL_EXPIRY;

    /** Whether PostgreSQL took the password in clear, and so may have had it checked elsewhere. */
    public boolean mayExpire() {
      return this == ROLE_ONLY || this == UNTIL_EXPIRY;
    }

    public boolean needsTries() {
      return this == BY_TRYING || this == UNTIL_EXPIRY;
    }
  }

  /**
   * It does not, but the role has the right to connect. Either another service has refused the
   * password, or the password has passed and there is no room or a login trigger has failed.
   */
  record NoNewSessions(Refused refusal, boolean hasExpired, long mark, long role) implements Note {}

  /**
   * Asks, as a stream's only message, which roles have changed since a mark.
   *
   * @param awaitsLook whether home is to look at them again first
   */
  record AskRoles(long since, boolean awaitsLook) implements Note {}

  /** The answer. */
  record Roles(RoleNews news) implements Note {}

  /**
   * It wants a password, and the login has none.
   *
   * @param verifier the role's, if PostgreSQL asks it for SCRAM and home may read that; else empty
   */
  record PasswordWanted(String verifier) implements Note {
    /** No error of PostgreSQL's has this SQLSTATE. */
    private static final String STATE = "28T01";

    public static SqlException error() {
      return new SqlException(STATE, "no password was given");
    }

    public static boolean is(SqlException error) {
      return error.state().equals(STATE);
    }
  }

  /** How readily a session gives way when connections are scarce; the last does first. */
  enum Need {
    WRITE,
    READ,
    /** A read that its site would answer if the log were keeping up. */
    FALLBACK;

    /** In the order of the wishes and grants that ride on the pings. */
    public static final List<Need> RATIONED = List.of(READ, FALLBACK);
  }

  /** The reads that a session's node has lately answered for its login. */
  enum Readers {
    NONE,
    SOME,
    /** Most of the application's connections wait for PostgreSQL, so its reads may get none. */
    CROWDED
  }

  /**
   * All that home needs to give a session any connection of its login.
   *
   * @param ticket as in {@link Admitted}
   * @param session lets it have the connection that it had last, as it left it
   * @param defaults its {@link Profile#defaults}
   * @param settings what it has changed since it started, or a login trigger has
   * @param applicationName the one that it logged in with, which its connections lack; or empty
   * @param token one that it was handed, and without which it must not read; or 0
   * @param timeoutNanos its {@code statement_timeout}, or 0
   * @param ageNanos at least this long has passed since it logged in
   */
  record Open(
      PostgresLogin login,
      byte[] ticket,
      long session,
      Hidden hidden,
      Map<String, String> defaults,
      Map<String, String> settings,
      String applicationName,
      Need need,
      Readers readers,
      long token,
      long timeoutNanos,
      long ageNanos)
      implements Note {}

  /**
   * Follows the {@link Open} of a session that is still logging in. It gets a new connection, with
   * whatever the login triggers leave there in the place of its settings.
   */
  record Arrive() implements Note {}

  /**
   * Follows the {@link Open} of a session that was let in on older news. Home runs nothing for it
   * until a look has shown that its login is good, and that its defaults are those of a new
   * session.
   */
  record Provisional() implements Note {
    public static final String OUTDATED =
        "this session began with defaults that have just changed: connect again";

    public static String refused(SqlException reason) {
      return "this session's login could not be confirmed: " + reason.getMessage();
    }
  }

  /**
   * Has the connection hold a prepared statement.
   *
   * @param id tells apart a session's statements of one name
   * @param resultType the {@link FramedMessage#resultType} that the client has been told, or 0
   */
  record Prepare(long id, byte[] parse, Use use, long resultType) implements Note {
    /**
     * Unless it is asked for, it is left out if the connection has it, and only an error comes
     * back.
     */
    public enum Use {
      /** It is the client's own Parse. */
      ASKED,
      /** Only Binds and Describes will name it. */
      BOUND,
      /** It has to be there under its own name. */
      NAMED
    }
  }

  /** Closes a statement, with no answer. */
  record Forget(String name) implements Note {}

  /**
   * Runs, with no answer, what the site has answered already.
   *
   * @param status what the transaction's status must then be, or {@link #ANY}
   */
  record Replay(String sql, char status) implements Note {
    public static final char ANY = '?';
  }

  /**
   * What home has to know of the next Query or Execute, and cannot tell from the site's own SQL.
   *
   * @param copies whether it is a {@code COPY}
   * @param setsStaleness whether it may set {@code tidemark.max_staleness}
   */
  record Foresee(boolean copies, boolean setsStaleness) implements Note {}

  /**
   * Comes before each ReadyForQuery outside a transaction.
   *
   * @param coverage its token is 0 if nothing has run
   * @param isPinned whether the session has something that only its connection can hold
   * @param hasTemporaries whether that includes objects which can hide others
   * @param hasTemporarySchema which outlasts those
   * @param settings null if they are as they were
   * @param session for its next {@link Open}, as is {@code hidden}
   */
  record Settled(
      Coverage coverage,
      TransactionEffects doings,
      boolean isPinned,
      boolean hasTemporaries,
      boolean hasTemporarySchema,
      @Nullable Map<String, String> settings,
      long session,
      Hidden hidden)
      implements Note, Covering {}

  /** Asks for a {@link SoFar} at the end of this group. */
  record AskSoFar() implements Note {}

  /**
   * Comes before a ReadyForQuery inside a transaction that is proved to have changed nothing but
   * rows.
   *
   * @param token covers all that the transaction has seen or waited for
   * @param mayHaveCursors whether its code may have opened a portal
   */
  record SoFar(long token, TransactionEffects doings, boolean mayHaveCursors) implements Note {}

  /** Comes before a notification or a commit that no {@link Settled} has covered. */
  record Covered(Coverage coverage) implements Note, Covering {}

  /**
   * Comes before an error in a transaction that may have written.
   *
   * @param collisions with the rows that the error may tell of
   */
  record Failed(Coverage coverage, Collisions collisions) implements Note, Covering {}

  /**
   * Comes before rows or an error, and covers all that they may show.
   *
   * @param floorTs their snapshot has every commit up to this; 0 if that is not known
   * @param collisions what the role's other sessions have to see as well
   */
  record Seen(Coverage coverage, long floorTs, Collisions collisions) implements Note, Covering {}

  /**
   * The site takes the next statement to only read, by a catalog that may be behind. So home lets
   * it commit only once its own catalog has proved that, or an {@link Objection} has been heard.
   *
   * @param opensTransaction whether it is a Query that begins one
   */
  record Presume(String sql, boolean opensTransaction) implements Note {}

  /**
   * Has SQL run unseen before the next Query or Execute, which is not run if that fails.
   *
   * @param token if not 0, it runs only if this is ahead of PostgreSQL's log
   */
  record Guard(String sql, long token) implements Note {}

  /** The next message may commit, so what the site has presumed has to be proved. */
  record Prove() implements Note {}

  /**
   * The statement may write. It waits, with all that follows it, for a {@link Heard}.
   *
   * @param isLasting false if home only lacks a proof this time
   */
  record Objection(String sql, boolean isLasting) implements Note {}

  /** Overtakes the messages that wait, and takes back every {@link Presume} before it. */
  record Heard() implements Note {}

  /**
   * What the next Query, Execute or FunctionCall must not change unchecked. Even one that names
   * nothing asks for a {@link Position}.
   *
   * @param id rises with each of a session's
   * @param tables the oids of those whose change the site has to hear of, by a {@link Touched}
   * @param targets the oids of the tables that its mutations name
   * @param spared those of them in which the mutations' own rows, which the tags count, are
   *     harmless
   * @param rows those whose change fails the statement
   * @param partitions those that some of the tables had when they were read, by the tables' oids
   * @param awaitsReads whether it is not to run until the site has judged its earlier reads. The
   *     log cannot tell a migration from one that they have missed in the same seal, and a write
   *     would hold its rows' locks for that round trip.
   * @param saved if home's log shows that these have not changed, it need not wait for the site,
   *     and its targets are spared
   */
  record Suspects(
      long id,
      List<Long> tables,
      List<Long> targets,
      List<Long> spared,
      List<StaleRows> rows,
      Map<Long, Set<Long>> partitions,
      boolean awaitsReads,
      @Nullable SavedRows saved)
      implements Note {
    public Suspects awaitingReads(@Nullable SavedRows unless) {
      return new Suspects(id, tables, targets, spared, rows, partitions, true, unless);
    }

    /** The same, if any change to these tables has to be rechecked. */
    public Suspects doubting(List<Long> some) {
      if (some.isEmpty()) {
        return this;
      }
      List<Long> all = Stream.concat(some.stream(), tables.stream()).distinct().toList();
      List<Long> others = spared.stream().filter(table -> !some.contains(table)).toList();
      return new Suspects(id, all, targets, others, rows, partitions, awaitsReads, saved);
    }

    public Suspects sparingTargets() {
      return new Suspects(id, tables, targets, targets, rows, partitions, false, null);
    }

    private void writeFields(ByteWriter out) {
      out.varLong(id);
      Stream.of(tables, targets, spared)
          .forEach(oids -> out.list(oids, (oid, to) -> to.varLong(oid)));
      out.list(rows, StaleRows::writeTo);
      out.list(
          partitions.entrySet(),
          (each, to) ->
              to.varLong(each.getKey()).list(each.getValue(), (oid, o) -> o.varLong(oid)));
      out.bool(awaitsReads).bool(saved != null);
      if (saved != null) {
        saved.writeTo(out);
      }
    }

    private static Suspects readFields(ByteReader in) {
      return new Suspects(
          in.varLong(),
          in.list(ByteReader::varLong),
          in.list(ByteReader::varLong),
          in.list(ByteReader::varLong),
          in.list(StaleRows::readFrom),
          in
              .list(from -> Map.entry(from.varLong(), Set.copyOf(from.list(ByteReader::varLong))))
              .stream()
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, last) -> last)),
          in.bool(),
          in.bool() ? SavedRows.readFrom(in) : null);
    }
  }

  /**
   * How far the WAL had come after those {@link Suspects} arrived, and before their commit. One
   * from before their statement comes first, and one from after it precedes a {@link Touched}.
   */
  record Position(long id, long token) implements Note {}

  /**
   * The statement has changed some of its {@link Suspects#tables}. Nothing more runs or commits
   * until a {@link Recheck} has come.
   *
   * @param isTagExact whether it has changed just as many rows of its targets as its tags say
   */
  record Touched(long id, List<Long> tables, boolean isTagExact, Stage stage) implements Note {
    /** How far the statement has come. */
    public enum Stage {
      /** Its tag or its error follows the recheck. */
      HELD,
      /** Its tag and a ReadyForQuery follow at once, and the site keeps them until it is sure. */
      ANSWERED,
      /** It has yet to run, and may commit by itself, so any stale row fails it. */
      UNPROBED,
      /** It has yet to run, and only {@linkplain Suspects#awaitsReads awaits the site's reads}. */
      AWAITING_READS
    }
  }

  /**
   * The site's answer to a {@link Touched}. It overtakes the messages that wait.
   *
   * @param isUndecided whether the log has not come in time, which fails the statement
   * @param later these take the place of those with their ids, which have been sent already
   */
  record Recheck(List<StaleRows> rows, boolean isUndecided, List<Suspects> later) implements Note {
    /** Whether the statement stands, with no need to ask PostgreSQL. */
    public boolean isClear() {
      return rows.isEmpty() && !isUndecided;
    }
  }

  /**
   * Answers a {@link Recheck} that is not clear, of a statement that has been answered.
   *
   * @param error the ErrorResponse with which its transaction has now failed; empty if it has not
   */
  record Rechecked(byte[] error) implements Note {}

  /** The first Sync that awaits its answer will have none. */
  record SyncIgnored() implements Note {}

  /** A part of a long reply. Wrapped like this, it can be followed by any other note. */
  record Piece(FramedMessage part) implements Note {}

  /**
   * The last word.
   *
   * @param groupsRun how many of the stream's groups came before the refused one. Nothing after
   *     those has reached PostgreSQL, or will.
   */
  record Refused(byte[] error, long groupsRun) implements Note {
    public static Refused of(SqlException error) {
      return after(0, error);
    }

    public static Refused after(long groupsRun, SqlException error) {
      return new Refused(FramedMessage.error("ERROR", error).bytes(), groupsRun);
    }

    /** Whether it says that the login is no longer good, rather than that it cannot be tried. */
    public boolean endsLogin() {
      return reason().state().matches("28...|3D000|42501");
    }

    public SqlException reason() {
      return new FramedMessage('E', error, true, true).asError();
    }
  }

  /** Home ends the session. All that has run has been answered, and what is open is rolled back. */
  record Ended(String why) implements Note {}

  /** Comes before a fatal error, if nothing that is unanswered can have committed. */
  record Uncommitted() implements Note {}

  /** The last word: the connection to PostgreSQL has ended. */
  record Lost() implements Note {}

  default FramedMessage message() {
    return FramedMessage.of(TYPE, this::writeTo);
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  private void writeTo(ByteWriter out) {
    switch (this) {
      case Check check -> check.login.writeTo(out.int8('c'));
      case CheckAlone check -> check.login.writeTo(out.int8('C'));
      case Admitted admitted -> {
        admitted.profile.writeTo(out.int8('a'));
        admitted.run.writeTo(out);
        out.varLong(admitted.ageNanos).bool(admitted.neededPassword);
        out.int64(admitted.mark).int8(admitted.watch.ordinal()).string(admitted.verifier);
        out.varLong(admitted.role).bytes(admitted.ticket).bool(admitted.suitsAnyGateway);
      }
      case NoNewSessions barred ->
          out.int8('X')
              .bytes(barred.refusal.error)
              .bool(barred.hasExpired)
              .int64(barred.mark)
              .varLong(barred.role);
      case AskRoles ask -> out.int8('N').int64(ask.since).bool(ask.awaitsLook);
      case Roles roles -> roles.news.writeTo(out.int8('R'));
      case PasswordWanted wanted -> out.int8('w').string(wanted.verifier);
      case Open open -> {
        open.login.writeTo(out.int8('o'));
        out.bytes(open.ticket);
        open.hidden.writeTo(out.int64(open.session));
        writeMap(open.defaults, out);
        writeMap(open.settings, out);
        out.string(open.applicationName);
        out.int8(open.need.ordinal()).int8(open.readers.ordinal()).varLong(open.token);
        out.varLong(open.timeoutNanos).varLong(open.ageNanos);
      }
      case Arrive _ -> out.int8('A');
      case Provisional _ -> out.int8('L');
      case Prepare prepare ->
          out.int8('p')
              .varLong(prepare.id)
              .bytes(prepare.parse)
              .int8(prepare.use.ordinal())
              .int64(prepare.resultType);
      case Forget forget -> out.int8('f').string(forget.name);
      case Replay replay -> out.int8('r').string(replay.sql).int8(replay.status);
      case Foresee foresee -> out.int8('e').bool(foresee.copies).bool(foresee.setsStaleness);
      case Settled settled -> {
        settled.doings.writeTo(settled.coverage.writeTo(out.int8('s')));
        out.bool(settled.isPinned).bool(settled.hasTemporaries).bool(settled.hasTemporarySchema);
        out.bool(settled.settings != null);
        if (settled.settings != null) {
          writeMap(settled.settings, out);
        }
        settled.hidden.writeTo(out.int64(settled.session));
      }
      case AskSoFar _ -> out.int8('Y');
      case SoFar soFar -> {
        soFar.doings.writeTo(out.int8('y').varLong(soFar.token));
        out.bool(soFar.mayHaveCursors);
      }
      case Covered covered -> covered.coverage.writeTo(out.int8('v'));
      case Failed failed -> failed.collisions.writeTo(failed.coverage.writeTo(out.int8('F')));
      case Seen seen ->
          seen.collisions.writeTo(seen.coverage.writeTo(out.int8('V')).varLong(seen.floorTs));
      case Presume presume -> out.int8('P').string(presume.sql).bool(presume.opensTransaction);
      case Prove _ -> out.int8('?');
      case Guard guard -> out.int8('g').string(guard.sql).varLong(guard.token);
      case Objection objection -> out.int8('O').string(objection.sql).bool(objection.isLasting);
      case Heard _ -> out.int8('H');
      case Suspects suspects -> suspects.writeFields(out.int8('u'));
      case Position position -> out.int8('@').varLong(position.id).varLong(position.token);
      case Touched touched ->
          out.int8('t')
              .varLong(touched.id)
              .list(touched.tables, (table, to) -> to.varLong(table))
              .bool(touched.isTagExact)
              .int8(touched.stage.ordinal());
      case Recheck recheck ->
          out.int8('k')
              .list(recheck.rows, StaleRows::writeTo)
              .bool(recheck.isUndecided)
              .list(recheck.later, Suspects::writeFields);
      case Rechecked rechecked -> out.int8('K').bytes(rechecked.error);
      case SyncIgnored _ -> out.int8('i');
      case Refused refused -> out.int8('x').bytes(refused.error).varLong(refused.groupsRun);
      case Piece(FramedMessage part) ->
          out.int8('+')
              .int8(part.type())
              .bytes(part.bytes())
              .bool(part.isFirst())
              .bool(part.isLast());
      case Ended ended -> out.int8('E').string(ended.why);
      case Uncommitted _ -> out.int8('U');
      case Lost _ -> out.int8('l');
    }
  }

  static Note read(FramedMessage message) {
    ByteReader in = new ByteReader(message.bytes());
    in.skip(FramedMessage.HEADER_BYTES);
    return switch (in.int8()) {
      case 'c' -> new Check(PostgresLogin.readFrom(in));
      case 'C' -> new CheckAlone(PostgresLogin.readFrom(in));
      case 'a' ->
          new Admitted(
              Profile.readFrom(in),
              TriggerRun.readFrom(in),
              in.varLong(),
              in.bool(),
              in.int64(),
              in.oneOf(Watch.values()),
              in.string(),
              in.varLong(),
              in.bytes(),
              in.bool());
      case 'X' ->
          new NoNewSessions(new Refused(in.bytes(), 0), in.bool(), in.int64(), in.varLong());
      case 'N' -> new AskRoles(in.int64(), in.bool());
      case 'R' -> new Roles(RoleNews.readFrom(in));
      case 'w' -> new PasswordWanted(in.string());
      case 'o' ->
          new Open(
              PostgresLogin.readFrom(in),
              in.bytes(),
              in.int64(),
              Hidden.readFrom(in),
              readMap(in),
              readMap(in),
              in.string(),
              in.oneOf(Need.values()),
              in.oneOf(Readers.values()),
              in.varLong(),
              in.varLong(),
              in.varLong());
      case 'A' -> new Arrive();
      case 'L' -> new Provisional();
      case 'p' -> new Prepare(in.varLong(), in.bytes(), in.oneOf(Prepare.Use.values()), in.int64());
      case 'f' -> new Forget(in.string());
      case 'r' -> new Replay(in.string(), (char) in.int8());
      case 'e' -> new Foresee(in.bool(), in.bool());
      case 's' ->
          new Settled(
              Coverage.readFrom(in),
              TransactionEffects.readFrom(in),
              in.bool(),
              in.bool(),
              in.bool(),
              in.bool() ? readMap(in) : null,
              in.int64(),
              Hidden.readFrom(in));
      case 'Y' -> new AskSoFar();
      case 'y' -> new SoFar(in.varLong(), TransactionEffects.readFrom(in), in.bool());
      case 'v' -> new Covered(Coverage.readFrom(in));
      case 'F' -> new Failed(Coverage.readFrom(in), Collisions.readFrom(in));
      case 'V' -> new Seen(Coverage.readFrom(in), in.varLong(), Collisions.readFrom(in));
      case 'P' -> new Presume(in.string(), in.bool());
      case '?' -> new Prove();
      case 'g' -> new Guard(in.string(), in.varLong());
      case 'O' -> new Objection(in.string(), in.bool());
      case 'H' -> new Heard();
      case 'u' -> Suspects.readFields(in);
      case '@' -> new Position(in.varLong(), in.varLong());
      case 't' ->
          new Touched(
              in.varLong(),
              in.list(ByteReader::varLong),
              in.bool(),
              in.oneOf(Touched.Stage.values()));
      case 'k' ->
          new Recheck(in.list(StaleRows::readFrom), in.bool(), in.list(Suspects::readFields));
      case 'K' -> new Rechecked(in.bytes());
      case 'i' -> new SyncIgnored();
      case 'x' -> new Refused(in.bytes(), in.varLong());
      case '+' -> new Piece(new FramedMessage((char) in.int8(), in.bytes(), in.bool(), in.bool()));
      case 'E' -> new Ended(in.string());
      case 'U' -> new Uncommitted();
      case 'l' -> new Lost();
      default -> throw ByteReader.malformed();
    };
  }

  static void writeMap(Map<String, String> map, ByteWriter out) {
    out.list(map.entrySet(), (entry, to) -> to.string(entry.getKey()).string(entry.getValue()));
  }

  static Map<String, String> readMap(ByteReader in) {
    Map<String, String> map = new HashMap<>();
    for (int left = in.varInt(); left > 0; left--) {
      map.put(in.string(), in.string());
    }
    return Map.copyOf(map);
  }
}
