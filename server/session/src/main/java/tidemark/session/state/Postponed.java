package tidemark.session.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.SqlException;
import tidemark.session.text.Phrase;
import tidemark.session.text.Reasons;
import tidemark.session.text.Sql;
import tidemark.session.text.Text;

/**
 * What the site has answered in a healthy transaction that PostgreSQL holds, since it cannot fail
 * and tells the client nothing. It goes ahead of the next group that is passed through. Methods
 * throw {@link Reasons#because} if that has to be now.
 *
 * @param statements those of savepoints
 * @param closedPortals their names
 * @param savepoints some of those that exist after the statements, in their order. Others between
 *     them only make a {@code RELEASE} end fewer.
 */
public record Postponed(
    List<String> statements, List<String> closedPortals, List<String> savepoints) {
  public static final Postponed NOTHING = new Postponed(List.of(), List.of(), List.of());

  private static final int MAX_ENTRIES = 128;

  public Postponed saving(String name) {
    return new Postponed(
        with(statements, Sql.savepoint(name)), closedPortals, with(savepoints, name));
  }

  public Postponed releasing(String name) {
    int index = savepoints.lastIndexOf(name);
    if (index < 0) {
      throw Reasons.because(Reasons.NO_SAVEPOINT);
    }
    return new Postponed(
        with(statements, "RELEASE " + Sql.savepoint(name)),
        closedPortals,
        savepoints.subList(0, index));
  }

  public Postponed closing(String portal) {
    return new Postponed(statements, with(closedPortals, portal), savepoints);
  }

  /** Once it has been sent, with any savepoints of a transaction that is handed over. */
  public Postponed sent(State state) {
    List<String> own = new ArrayList<>(0);
    for (State.Savepoint each = state.savepoint; each != null; each = each.before().savepoint) {
      own.add(each.name());
    }
    return knowing(own.isEmpty() ? savepoints : own.reversed());
  }

  /** Once a text has been passed through, whatever comes of that. */
  public Postponed after(Text text) {
    if (savepoints.isEmpty()) {
      return this;
    } else if (text.traits().statementCount() != 1 || text.traits().mayHideStatements) {
      return NOTHING;
    } else if (text.traits().isData) {
      return this;
    }
    try {
      return switch (text.statements().size() == 1 ? text.phrase(0) : null) {
        case Phrase.Savepoint _ -> this;
        case Phrase.RollBackTo(String name) ->
            knowing(savepoints.subList(0, savepoints.lastIndexOf(name) + 1));
        case null, default -> NOTHING;
      };
    } catch (SqlException _) {
      return NOTHING;
    }
  }

  private static Postponed knowing(List<String> savepoints) {
    return new Postponed(List.of(), List.of(), savepoints);
  }

  private static List<String> with(List<String> list, String last) {
    if (list.size() == MAX_ENTRIES) {
      throw Reasons.because("its transaction has many savepoints or portals");
    }
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
