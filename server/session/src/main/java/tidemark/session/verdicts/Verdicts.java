package tidemark.session.verdicts;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.core.SqlException;
import tidemark.core.TimeZones;
import tidemark.session.verdicts.SharedVerdicts.Question;
import tidemark.session.wire.RowFormat;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Served;
import tidemark.sql.plan.Viewer;
import tidemark.sql.planner.Plans;

/** One loop's copies of the verdicts that {@link SharedVerdicts} gives. */
public final class Verdicts {
  private static final int MAX_VIEWS = 1_000;

  /** Settings that change no answer. */
  private static final Pattern NO_MATTER =
      Pattern.compile(
          "application_name|client_min_messages|.*_timeout|default_transaction_.*|.*\\..*");

  /** A role with its settings. Sessions that have equal ones share one object. */
  public static final class View {
    public final Viewer viewer;
    public final ActingRole role;

    /** Null if only PostgreSQL knows the time zone. */
    public final @Nullable ZoneId zone;

    public final String zoneName;

    private View(Key key) {
      viewer = key.viewer;
      role = key.role;
      zoneName = viewer.settings().getOrDefault("timezone", "");
      zone = zoneOrNull(zoneName);
    }

    public List<String> searchPath() {
      return viewer.searchPath();
    }

    private static @Nullable ZoneId zoneOrNull(String name) {
      try {
        return TimeZones.parse(name);
      } catch (SqlException _) {
        return null;
      }
    }
  }

  private record Key(Viewer viewer, ActingRole role) {}

  /** One for all loops, since a login's sessions share their settings, and so their view. */
  private static final Cache<Key, View> VIEWS =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_VIEWS).build();

  private static final Plans TABLELESS = new Plans(Catalog.EMPTY, SharedVerdicts.MAX_BYTES);

  private final RowFormat.Recent formats;
  private final Cache<Question, Verdict> verdicts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Math.min(SharedVerdicts.MAX_BYTES, Heap.loopShareBytes(8)))
          .<Question, Verdict>weigher(SharedVerdicts::bytesOf)
          .removalListener((_, gone, _) -> Objects.requireNonNull(gone).handle.verdict = null)
          .build();
  private SharedVerdicts sharedVerdicts = new SharedVerdicts(Catalog.EMPTY);

  public Verdicts(RowFormat.Recent formats) {
    this.formats = formats;
  }

  View viewOf(PostgresSettings settings) {
    Map<String, String> all = new HashMap<>(settings.profile.settings());
    all.putAll(settings.changed);
    all.keySet().removeIf(name -> NO_MATTER.matcher(name).matches());
    all.remove("session_authorization");
    all.remove("role");
    ActingRole role = ActingRole.of(settings);
    return VIEWS.get(new Key(new Viewer(role.name(), Map.copyOf(all)), role), View::new);
  }

  /** Throws the reason if the site may not answer. */
  public Verdict on(Shape shape, View view, Catalog catalog) {
    if (sharedVerdicts.catalogVersion() != catalog.version()) {
      sharedVerdicts = sharedVerdicts.under(catalog);
      verdicts.invalidateAll();
    }
    return verdicts.get(
        new Question(view, shape),
        question -> {
          view.role.requireSameIn(catalog);
          return sharedVerdicts.on(question, formats);
        });
  }

  /** The same under an earlier catalog. It is planned for this once, and nothing is kept. */
  public Verdict asOf(Shape shape, View view, Catalog catalog) {
    return new SharedVerdicts(catalog).on(new Question(view, shape), formats);
  }

  /** For a query that calls only the session's functions, which no catalog has a say in. */
  public Verdict onOwn(Shape shape, View view) {
    return onOwn(shape, (Query) TABLELESS.plan(shape), view);
  }

  public Verdict onOwn(Shape shape, Query plan, View view) {
    return new Verdict(view, Verdict.NO_CATALOG, Served.ofSession(shape, plan), formats);
  }
}
