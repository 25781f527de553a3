package tidemark.frontend.routing.passage;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.state.RoutedSession;
import tidemark.frontend.routing.text.Harm;
import tidemark.frontend.routing.text.Text;
import tidemark.passthrough.wire.Note;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;

/**
 * Which of a session's statements cannot have written if home is lost under them. The site proves
 * that where its catalog will do. Otherwise it goes by the words, and has home make sure.
 */
final class Presumptions {
  private static final int MAX_TEXTS = 1_024;

  private final RoutedSession client;

  /** Those that were proved as they were sent, or to which home has not objected. */
  private final Set<Text> harmless = new HashSet<>(0);

  Presumptions(RoutedSession client) {
    this.client = client;
  }

  /** Gives what home must be told before it runs a text, if anything. */
  Note.@Nullable Presume onRun(@Nullable Text text) {
    if (text == null
        || text.traits().isInert
        || !text.traits().hasNoWrite
        || text.sql.length() > Shape.LONG_WEIGHT
        || harmless.size() >= MAX_TEXTS
        || !client.state.settings.profile.isMirrored()) {
      return null;
    }
    boolean isProved = isProved(text);
    return (isProved || (!text.metObjection && Harm.isUnlikely(text, client.routing.origin())))
            && harmless.add(text)
            && !isProved
        ? new Note.Presume(text.sql)
        : null;
  }

  /** The objection costs a round trip, so the text is not presumed again. */
  void onObjection(String sql) {
    for (Text text : harmless) {
      text.metObjection |= text.sql.equals(sql);
    }
    harmless.removeIf(text -> text.sql.equals(sql));
  }

  boolean isHarmless(Text text) {
    return text.traits().isInert || harmless.contains(text) || isProved(text);
  }

  private boolean isProved(Text text) {
    Catalog catalog = client.routing.backend.catalogAt(0);
    if (catalog == null) {
      return false;
    }
    if (text.weighedVersion != catalog.version()) {
      text.weighedVersion = catalog.version();
      text.isHarmless = Harm.isRuledOut(text, catalog.origin());
    }
    return text.isHarmless
        || client.routing.footprints.on(text, client.state.settings, catalog).footprint() != null;
  }

  /** Nothing is under way any more. */
  void clear() {
    harmless.clear();
  }
}
