package tidemark.session.text;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.syntax.TextSummary;

/**
 * Guesses from a site's catalog that a text changes nothing, for home to prove. If home is lost
 * under any other, its client is told that it may have committed.
 */
public final class WriteGuess {
  /** PostgreSQL's own that are commonly called for their effects. */
  private static final Pattern ACTING =
      Pattern.compile("(next|set)val|lo_.*|lowrite|pg_notify|pg_(cancel|terminate)_backend");

  private final Definitions definitions;
  private final Set<String> seen = new HashSet<>();

  private WriteGuess(Definitions definitions) {
    this.definitions = definitions;
  }

  /** Whether home is likely to prove it. A wrong guess costs the statement a round trip. */
  public static boolean isUnlikely(Text text, @Nullable Origin origin) {
    return origin == null
        ? text.traits().looksHarmless()
        : new WriteGuess(origin.definitions()).seemsToRead(text.traits());
  }

  /** False only if no routine that users have made of this name can write, even by another. */
  public static boolean mayBeWriter(String routine, Definitions definitions) {
    return new WriteGuess(definitions).mayWrite(routine);
  }

  /** False only for the names that the site knows to be PostgreSQL's alone. */
  public static boolean mayBeUsers(String routine, Definitions definitions) {
    return definitions.routines().containsKey(routine)
        || !(Traits.isKnownToRead(routine) || ACTING.matcher(routine).matches());
  }

  private boolean mayWrite(String name) {
    Definitions.Routine routine = definitions.routines().get(name);
    if (routine == null || !seen.add(name)) {
      return false;
    }
    return routine.isOpaque()
        || routine.queries().stream().anyMatch(sql -> !TextSummary.of(sql).onlyReads())
        || Stream.concat(routine.queries().stream(), routine.programs().stream())
            .flatMap(source -> TextSummary.of(source).calls().stream())
            .anyMatch(this::mayWrite);
  }

  private static Traits traitsOf(String source) {
    return Traits.of(FramedMessage.fromText(source));
  }

  private boolean seemsToRead(Traits traits) {
    return traits.hasNoWrite && traits.routines.stream().allMatch(this::seemsToRead);
  }

  /** Those in PL/pgSQL that a site has the source of are not volatile. */
  private boolean seemsToRead(String name) {
    Definitions.Routine routine = definitions.routines().get(name);
    if (routine == null) {
      return !ACTING.matcher(name).matches();
    }
    return Traits.isKnownToRead(name)
        || !seen.add(name)
        || (!routine.isOpaque()
            && routine.queries().stream().allMatch(sql -> seemsToRead(traitsOf(sql))));
  }
}
