package tidemark.frontend.routing.overwrite;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.text.Harm;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.TextSummary;

/** What one statement does, as far as lost updates go. */
sealed interface Act {
  default boolean mayWriteAnything() {
    return this == Plain.ANYTHING
        || (this instanceof Write write && write.overwrites().anyMatch(Overwrite::isOfAnyTable));
  }

  /**
   * It may overwrite what the session has read.
   *
   * @param counted those of the rows that its tag counts
   * @param uncounted those that it may make even if that count is 0, as by a trigger
   */
  record Write(List<Overwrite> counted, List<Overwrite> uncounted) implements Act {
    static final Write UNREADABLE = of(Overwrite.ANYTHING);
    static final Write DEFINITION =
        of(Overwrite.wholeRows(Overwrite.Kind.DEFINE, Overwrite.ANY_TABLE, Map.of()));

    static Write of(Overwrite uncounted) {
      return new Write(List.of(), List.of(uncounted));
    }

    Stream<Overwrite> overwrites() {
      return Stream.concat(counted.stream(), uncounted.stream());
    }

    Write keeping(Predicate<Overwrite> isKept) {
      return new Write(
          counted.stream().filter(isKept).toList(), uncounted.stream().filter(isKept).toList());
    }

    Write with(List<Overwrite> more) {
      return new Write(counted, Stream.concat(uncounted.stream(), more.stream()).toList());
    }

    /** What is left of it once PostgreSQL has answered. */
    Write after(String tag) {
      return tag.endsWith(" 0") ? new Write(List.of(), uncounted) : this;
    }
  }

  /** It writes only by what home may find behind its words. */
  record Harmless(@Nullable Asked query) implements Act {
    /** Only then can a migration of which the site has not heard make it write. */
    boolean mayCallUsersRoutine(Targets targets) {
      return query != null
          && (query.text().traits().routines.stream()
                  .anyMatch(name -> Harm.mayBeUsers(name, Layout.definitionsOf(targets)))
              || mayReadViewOrHideName(query.words(), targets));
    }

    private static boolean mayReadViewOrHideName(Lexemes words, Targets targets) {
      return words.all().stream().anyMatch(TextSummary::isEscapedName)
          || Words.relationsIn(words).stream()
              .anyMatch(
                  name ->
                      !Layout.isKnown(name, targets) || Layout.mayStandForAnother(name, targets));
    }
  }

  record Savepoint(String name) implements Act {}

  record Release(String name) implements Act {}

  record RollBackTo(String name) implements Act {}

  enum Plain implements Act {
    BEGIN,
    /** Or {@code PREPARE TRANSACTION}, after which it is too late as well. */
    COMMIT,
    ROLLBACK,
    /** A text that could not be cut into statements, and so may write anything and then commit. */
    ANYTHING,
    NOTHING
  }
}
