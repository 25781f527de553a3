package tidemark.session.requests;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.text.Phrase;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.sql.syntax.Lexemes;

/**
 * A session's portals, newest first. Each lasts until it is closed or its transaction ends. The
 * list is immutable, so a copy of the session costs nothing, and null is the empty one.
 */
public record Portals(String name, Portal portal, @Nullable Portals earlier) {

  /** No portal has this name. */
  private static final String MARK = "\0";

  private static final int MAX_MARKED = 512;

  private static final Pattern CLOSE = Pattern.compile("close", Pattern.CASE_INSENSITIVE);

  private record Mark(String savepoint) implements Portal {}

  public static @Nullable Portal find(@Nullable Portals all, String name) {
    Portals each = all;
    while (each != null && !each.name.equals(name)) {
      each = each.earlier;
    }
    return each == null ? null : each.portal;
  }

  public static Portals with(@Nullable Portals all, String name, Portal portal) {
    return new Portals(name, portal, without(all, name));
  }

  public static @Nullable Portals without(@Nullable Portals all, String name) {
    if (all == null || all.name.equals(name)) {
      return all == null ? null : all.earlier;
    }
    return new Portals(all.name, all.portal, without(all.earlier, name));
  }

  /** What an error leaves of them. Only spent ones can be older than a savepoint. */
  public static @Nullable Portals failed(@Nullable Portals all) {
    if (all == null) {
      return null;
    }
    boolean lasts = all.portal instanceof Portal.Spent || all.portal instanceof Mark;
    return new Portals(all.name, lasts ? all.portal : new Portal.Lost(), failed(all.earlier));
  }

  /** Adds those that were on their way to PostgreSQL. */
  public static @Nullable Portals withLost(@Nullable Portals all, Set<String> names) {
    Portals more = all;
    for (String name : names) {
      more = find(all, name) == null ? new Portals(name, new Portal.Lost(), more) : more;
    }
    return countNamed(more) > MAX_MARKED ? all : more;
  }

  /** Marks which portals are older than a savepoint. */
  public static @Nullable Portals saving(@Nullable Portals all, String savepoint) {
    int count = countNamed(all);
    return count == 0
        ? all
        : count > MAX_MARKED ? null : new Portals(MARK, new Mark(savepoint), all);
  }

  /** A savepoint with no mark is older than all of them. */
  public static @Nullable Portals rolledBackTo(@Nullable Portals all, String savepoint) {
    Portals each = all;
    while (each != null && !each.portal.equals(new Mark(savepoint))) {
      each = each.earlier;
    }
    return each;
  }

  public static @Nullable Portals releasing(@Nullable Portals all, String savepoint) {
    if (all == null || all.portal.equals(new Mark(savepoint))) {
      return all == null ? null : all.earlier;
    }
    Portals rest = releasing(all.earlier, savepoint);
    return all.portal instanceof Mark ? rest : new Portals(all.name, all.portal, rest);
  }

  /**
   * Those that are left once a message has been passed through, if it succeeds.
   *
   * @param text what it runs
   */
  public static @Nullable Portals after(
      @Nullable Portals all, WaitingMessage request, @Nullable Text text) {
    boolean replaces =
        request.type == 'B' || request.type == 'Q' || (request.type == 'C' && request.isOfPortal);
    Portals left = replaces ? without(all, request.portal) : all;
    if (left == null || text == null || !text.traits().hasSavepoints) {
      return text != null && (text.traits().rollsBack || text.traits().commits) ? null : left;
    }
    Traits traits = text.traits();
    for (int i = 0; i < traits.statementCount() && left != null; i++) {
      left = afterStatement(left, traits.statement(text.sql, i));
    }
    return traits.endsTransaction || traits.commits || traits.mayHideStatements ? null : left;
  }

  /** Whether there are any, and a text has {@code CLOSE ALL}. */
  public static boolean areClosedBy(@Nullable Portals all, Text text) {
    return all != null
        && CLOSE.matcher(text.sql).find()
        && Lexemes.of(text.sql, _ -> {}).splitAt(";").stream()
            .anyMatch(it -> it.size() == 2 && it.at(0).is("close") && it.at(1).is("all"));
  }

  private static @Nullable Portals afterStatement(Portals all, String sql) {
    try {
      return !Traits.of(sql).hasSavepoints
          ? all
          : switch (Phrase.of(FramedMessage.toText(sql))) {
            case Phrase.Savepoint(String savepoint) -> saving(all, savepoint);
            case Phrase.Release(String savepoint) -> releasing(all, savepoint);
            case Phrase.RollBackTo(String savepoint) -> rolledBackTo(all, savepoint);
            case null, default -> null;
          };
    } catch (SqlException _) {
      return null;
    }
  }

  public static Set<String> names(@Nullable Portals all) {
    Set<String> names = new HashSet<>();
    for (Portals each = all; each != null; each = each.earlier) {
      names.add(each.name);
    }
    names.removeAll(Set.of("", MARK));
    return names;
  }

  public static int countNamed(@Nullable Portals all) {
    int count = 0;
    for (Portals each = all; each != null; each = each.earlier) {
      count += each.name.isEmpty() ? 0 : 1;
    }
    return count;
  }

  public static long heldBytes(@Nullable Portals all) {
    long bytes = 0;
    for (Portals each = all; each != null; each = each.earlier) {
      bytes += each.portal.heldBytes();
    }
    return bytes;
  }
}
