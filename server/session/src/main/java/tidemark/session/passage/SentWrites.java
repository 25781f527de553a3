package tidemark.session.passage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.TransactionEffects;
import tidemark.session.base.Routing;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.RoutedNamespace;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.text.Text;
import tidemark.session.uplink.Committed;
import tidemark.sql.Limits;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.imprint.Imprints;
import tidemark.sql.imprint.Targets;
import tidemark.sql.plan.Parsed;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Statement;

/**
 * The writes that a session has passed through since it was last idle. Home says which tables a
 * transaction may have changed, and these say which rows. It errs wide.
 */
final class SentWrites {
  private static final int MAX_STATEMENTS = 32;
  private static final int MAX_IMPRINTS = 32;
  private static final int MAX_MESSAGE_BYTES = 8 << 10;
  private static final Pattern ALTERS_LOGINS =
      Pattern.compile("(?i)alter\\s++(role|user|database)\\b");

  /**
   * @param bind null for a Query
   */
  private record Sent(Text text, List<Integer> types, @Nullable WaitingMessage bind) {}

  private final List<Sent> sent = new ArrayList<>(0);
  private boolean isComplete = true;
  private boolean altersLogins;

  void clear() {
    sent.clear();
    isComplete = true;
    altersLogins = false;
  }

  /** Notes a Query, a Bind or a FunctionCall. */
  void add(WaitingMessage request, RoutedNamespace namespace) {
    RoutedStatement prepared = request.type == 'B' ? namespace.get(request.statement) : null;
    Text text = request.type == 'Q' ? request.text() : prepared == null ? null : prepared.text;
    altersLogins |=
        text != null
            && !text.traits().onlyReads
            && !text.traits().onlyMutates
            && ALTERS_LOGINS.matcher(text.sql).find();
    if (text != null && !text.traits().writes && text.sql.length() <= Limits.STATEMENT_CHARS) {
      return;
    }
    // What a backslash means depends on settings that the transaction may have changed.
    if (text == null
        || text.isUnreadableWrite
        || sent.size() == MAX_STATEMENTS
        || Math.max(text.sql.length(), request.message.bytes().length) > MAX_MESSAGE_BYTES
        || text.sql.contains("\\")) {
      isComplete = false;
    } else {
      sent.add(
          prepared == null
              ? new Sent(text, List.of(), null)
              : new Sent(text, prepared.types(), request));
    }
  }

  Committed committed(long token, TransactionEffects doings) {
    return new Committed(token, 0, doings.written() == null, altersLogins);
  }

  /**
   * What they may have changed.
   *
   * @param wholeTables the names of those in which they may have changed any row; null for all
   * @param imprints what they did to others
   */
  record Reach(@Nullable Set<String> wholeTables, List<Imprint> imprints) {}

  Reach reach(TransactionEffects doings, Routing routing) {
    Set<String> names = doings.written();
    for (TransactionEffects.Basis basis : doings.bases()) {
      Targets targets = routing.targetsAt(basis.ts());
      if (names != null && targets != null && isComplete) {
        Set<String> wholeTables = new HashSet<>(names);
        List<Imprint> imprints = new ArrayList<>();
        if (sent.stream()
            .allMatch(write -> addImprints(write, targets, basis, imprints, wholeTables))) {
          return new Reach(wholeTables, imprints);
        }
      }
    }
    return new Reach(names, List.of());
  }

  /** Gives false if it may have changed any row of some table. */
  private static boolean addImprints(
      Sent write,
      Targets targets,
      TransactionEffects.Basis basis,
      List<Imprint> imprints,
      Set<String> wholeTables) {
    try {
      for (Parsed parsed : statementsOf(write.text, write.bind == null ? null : write.types)) {
        switch (parsed.statement()) {
          case Statement.Plannable mutation when mutation.kind() == Statement.Kind.MUTATION -> {
            String name = Imprints.targetOf(mutation.shape());
            List<Targets.Target> tables = targets.named(name);
            if (tables.isEmpty()) {
              return false;
            }
            List<?> values = write.bind == null ? parsed.literals() : BindValues.given(write.bind);
            long altered = basis.alteredColumns().getOrDefault(name, 0L);
            for (Targets.Target table : tables) {
              List<Imprint> found = Imprints.of(mutation.shape(), values, table, altered);
              if (found == null || imprints.size() + found.size() > MAX_IMPRINTS) {
                return false;
              }
              imprints.addAll(found);
            }
            wholeTables.remove(name);
          }
          case Statement.Plannable query when query.kind() != Statement.Kind.DEFINITION -> {}
          case Statement.Begin _, Statement.Commit _, Statement.SetParameter _ -> {}
          default -> {
            return false;
          }
        }
      }
      return true;
    } catch (SqlException outsideOurSql) {
      return false;
    }
  }

  /**
   * @param types null for a Query
   */
  static List<Parsed> statementsOf(Text text, @Nullable List<Integer> types) {
    String sql = FramedMessage.toText(text.sql);
    try {
      return types == null
          ? Statements.simple(sql)
          : List.of(Statements.prepared(sql, typesOf(types)));
    } catch (SqlException outsideOurSql) {
      text.isUnreadableWrite = true;
      throw outsideOurSql;
    }
  }

  static List<SqlType> typesOf(List<Integer> oids) {
    return oids.stream()
        .map(oid -> Objects.requireNonNullElse(SqlType.ofOid(oid), SqlType.OPAQUE))
        .toList();
  }
}
