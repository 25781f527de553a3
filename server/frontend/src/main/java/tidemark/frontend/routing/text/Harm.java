package tidemark.frontend.routing.text;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;

/**
 * Guesses from a site's catalog that a text changes nothing, for home to prove. If home is lost
 * under any other, its client is told that it may have committed.
 */
public final class Harm {
  /** PostgreSQL's own that are commonly called for their effects. */
  private static final Pattern ACTING =
      Pattern.compile("(next|set)val|lo_.*|lowrite|pg_notify|pg_(cancel|terminate)_backend");

  private final Definitions definitions;
  private final Set<String> seen = new HashSet<>();

  private Harm(Definitions definitions) {
    this.definitions = definitions;
  }

  /** Whether home is likely to prove it. A wrong guess costs the statement a round trip. */
  public static boolean isUnlikely(Text text, @Nullable Origin origin) {
    return origin == null
        ? text.traits().looksHarmless()
        : new Harm(origin.definitions()).seemsToRead(text.traits());
  }

  /** Whether users have made a routine of this name that may write. */
  public static boolean isLikelyOfOwn(String routine, Definitions definitions) {
    return definitions.routines().containsKey(routine)
        && !new Harm(definitions).seemsToRead(routine);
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
            && routine.queries().stream()
                .allMatch(sql -> seemsToRead(Traits.of(FramedMessage.fromText(sql)))));
  }
}
