package tidemark.frontend.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.TimeZones;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.RowFormat;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogChange;
import tidemark.sql.plan.Footprint;
import tidemark.sql.plan.Plans;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Served;
import tidemark.sql.plan.Viewer;

/** Remembers, for one loop, which queries the site may answer for whom. */
final class Verdicts {
  /** Each loop has its own plans and verdicts, which are mostly on the same shapes. */
  private static final long MAX_BYTES =
      Math.min(Plans.CACHED_BYTES, Runtime.getRuntime().maxMemory() / 48);

  private static final int ENTRY_BYTES = 2 << 10;
  private static final int MAX_VIEWS = 1_000;

  /** Settings that change no answer. */
  private static final Pattern NO_MATTER =
      Pattern.compile(
          "application_name|client_min_messages|.*_timeout|default_transaction_.*|.*\\..*");

  /** A role with its settings. Sessions that have equal ones share one object. */
  static final class View {
    final Viewer viewer;

    /** Null if only PostgreSQL knows the time zone. */
    final @Nullable ZoneId zone;

    final String zoneName;

    private View(Viewer viewer) {
      this.viewer = viewer;
      zoneName = viewer.settings().getOrDefault("timezone", "");
      zone = zoneOrNull(zoneName);
    }

    private static @Nullable ZoneId zoneOrNull(String name) {
      try {
        return TimeZones.parse(name);
      } catch (SqlException _) {
        return null;
      }
    }
  }

  /** One for all loops, since a login's sessions share their settings, and so their view. */
  private static final Cache<Viewer, View> VIEWS =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_VIEWS).build();

  private record Question(View view, Shape shape) {}

  private record Answer(@Nullable Verdict verdict, @Nullable SqlException reason) {}

  private final RowFormat.Recent formats;
  private final Cache<Question, Answer> answers =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Question, Answer>weigher(Verdicts::bytesOf)
          .build();
  private final Plans tableless = new Plans(Catalog.EMPTY, MAX_BYTES);
  private Plans plans = tableless;

  Verdicts(RowFormat.Recent formats) {
    this.formats = formats;
  }

  private static int bytesOf(Question question, Answer answer) {
    return ENTRY_BYTES
        + (answer.verdict == null
            ? question.shape.weight()
            : Plans.bytesOf(question.shape, answer.verdict.query));
  }

  View viewOf(PostgresSettings settings) {
    Map<String, String> all = new HashMap<>(settings.profile.settings());
    all.putAll(settings.changed);
    all.keySet().removeIf(name -> NO_MATTER.matcher(name).matches());
    String user = String.valueOf(all.remove("session_authorization"));
    String role = all.remove("role");
    Viewer viewer = new Viewer(role == null || role.equals("none") ? user : role, Map.copyOf(all));
    return VIEWS.get(viewer, View::new);
  }

  /** Throws the reason if the site may not answer. */
  Verdict on(Shape shape, View view, Catalog catalog) {
    if (plans.catalog().version() != catalog.version()) {
      adopt(catalog);
    }
    Question question = new Question(view, shape);
    Answer answer = answers.get(question, this::judge);
    if (answer.reason != null) {
      throw answer.reason;
    }
    Verdict verdict = Objects.requireNonNull(answer.verdict);
    if (verdict.catalogVersion != catalog.version()) {
      verdict = verdict(view, verdict.served, verdict.tables);
      answers.put(question, new Answer(verdict, null));
    }
    return verdict;
  }

  /** A query that was proved stays so, unless the change may affect it. */
  private void adopt(Catalog catalog) {
    CatalogChange change = CatalogChange.between(plans.catalog(), catalog);
    plans = new Plans(catalog, MAX_BYTES);
    answers
        .asMap()
        .entrySet()
        .removeIf(
            each -> {
              Viewer viewer = each.getKey().view.viewer;
              return each.getValue().reason != null
                  || change.affects(each.getKey().shape.sql(), viewer.searchPath(), viewer.role());
            });
  }

  /** For a query that calls only the session's functions, which no catalog has a say in. */
  Verdict onOwn(Shape shape, View view) {
    return onOwn(shape, (Query) tableless.plan(shape), view);
  }

  Verdict onOwn(Shape shape, Query plan, View view) {
    return verdict(view, Verdict.NO_CATALOG, Served.ofSession(shape, plan));
  }

  private Answer judge(Question question) {
    try {
      Served served = plans.serve(question.shape, question.view.viewer);

      if (question.view.zone == null) {
        throw LocalRun.because("only PostgreSQL knows the session's time zone");
      }
      Catalog catalog = plans.catalog();
      if (!question.shape.isLong()) {
        Drill.offer(() -> prove(question, catalog));
      }
      return new Answer(verdict(question.view, served, tablesOf(question, catalog)), null);
    } catch (SqlException reason) {
      return new Answer(null, reason);
    }
  }

  /** The costly part of {@link #judge}, with nothing of the loop's. */
  private static void prove(Question question, Catalog catalog) {
    var _ = new Plans(catalog, MAX_BYTES).serve(question.shape, question.view.viewer);
    var _ = tablesOf(question, catalog);
  }

  private Verdict verdict(View view, Served served, @Nullable List<Integer> tables) {
    Verdict verdict = verdict(view, plans.catalog().version(), served);
    verdict.tables = tables;
    return verdict;
  }

  private static @Nullable List<Integer> tablesOf(Question question, Catalog catalog) {
    try {
      return Footprint.of(question.shape.sql(), question.view.viewer, catalog).tables();
    } catch (SqlException _) {
      return null;
    }
  }

  private Verdict verdict(View view, long catalogVersion, Served served) {
    RowFormat format = formats.of(served.plan().columns(), Formats.TEXT, ZoneOffset.UTC);
    return new Verdict(view, catalogVersion, served, format);
  }
}
