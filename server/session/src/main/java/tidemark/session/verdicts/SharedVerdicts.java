package tidemark.session.verdicts;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.session.text.Reasons;
import tidemark.session.wire.RowFormat;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogChange;
import tidemark.sql.footprint.Footprint;
import tidemark.sql.plan.Served;
import tidemark.sql.plan.Viewer;
import tidemark.sql.planner.Plans;
import tidemark.sql.planner.StatementKeys;

/**
 * Which queries the site may answer for whom, under one catalog. All of a node's loops share it, so
 * that after a migration each query is planned once. Thread-safe.
 */
public final class SharedVerdicts {
  static final long MAX_BYTES = Math.min(Plans.CACHED_BYTES, Runtime.getRuntime().maxMemory() / 48);

  private static final int ENTRY_BYTES = 2 << 10;
  private static final int PRACTISED_QUERIES = 32;

  /** Each lasts for as long as a loop is at its catalog. */
  private static final Cache<Catalog, SharedVerdicts> BY_CATALOG =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().weakValues().build();

  record Question(Verdicts.View view, Shape shape) {}

  /** Its verdict is only to be copied, and may bear an earlier catalog's version. */
  private record Answer(@Nullable Verdict verdict, @Nullable SqlException reason) {}

  private final Plans plans;
  private final Cache<Question, Answer> answers =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Question, Answer>weigher((question, answer) -> bytesOf(question, answer.verdict))
          .build();

  SharedVerdicts(Catalog catalog) {
    plans = new Plans(catalog, MAX_BYTES);
  }

  static int bytesOf(Question question, @Nullable Verdict verdict) {
    return ENTRY_BYTES
        + (verdict == null
            ? question.shape.weight()
            : Plans.bytesOf(question.shape, verdict.query));
  }

  long catalogVersion() {
    return plans.catalog().version();
  }

  /** A query that was proved stays so, unless the change may affect it. */
  SharedVerdicts under(Catalog other) {
    return BY_CATALOG.get(other, this::inheritedBy);
  }

  private SharedVerdicts inheritedBy(Catalog other) {
    CatalogChange change = CatalogChange.between(plans.catalog(), other);
    SharedVerdicts heir = new SharedVerdicts(other);
    answers
        .asMap()
        .forEach(
            (question, answer) -> {
              Viewer viewer = question.view.viewer;
              if (answer.reason == null
                  && !change.affects(question.shape.sql(), viewer.searchPath(), viewer.role())) {
                heir.answers.put(question, answer);
              }
            });
    return heir;
  }

  /** A verdict for one loop. Throws the reason if the site may not answer. */
  Verdict on(Question question, RowFormat.Recent formats) {
    Answer answer = answers.getIfPresent(question);
    if (answer == null && question.shape.isLong()) {
      // The cache would keep other loops waiting while it loads this one.
      answer = judge(question, plans, formats);
      answers.put(question, answer);
    } else if (answer == null) {
      answer = answers.get(question, _ -> judge(question, plans, formats));
    }
    if (answer.reason != null) {
      throw answer.reason;
    }
    return new Verdict(Objects.requireNonNull(answer.verdict), catalogVersion());
  }

  private static Answer judge(Question question, Plans plans, RowFormat.Recent formats) {
    try {
      StatementKeys.requireInSites(question.shape.sql(), plans.catalog());
      Served served = plans.serve(question.shape, question.view.viewer);
      if (question.view.zone == null) {
        throw Reasons.because("only PostgreSQL knows the session's time zone");
      }
      Verdict verdict = new Verdict(question.view, plans.catalog().version(), served, formats);
      verdict.tables = tablesOf(question, plans.catalog());
      return new Answer(verdict, null);
    } catch (SqlException reason) {
      return new Answer(null, reason);
    }
  }

  private static @Nullable List<Integer> tablesOf(Question question, Catalog catalog) {
    try {
      return Footprint.of(question.shape.sql(), question.view.viewer, catalog).tables();
    } catch (SqlException _) {
      return null;
    }
  }

  /** Tasks that each judge one of the latest catalog's queries afresh, and change nothing. */
  public static List<Runnable> exercises() {
    return BY_CATALOG.asMap().values().stream()
        .max(Comparator.comparingLong(SharedVerdicts::catalogVersion))
        .map(SharedVerdicts::ownExercises)
        .orElse(List.of());
  }

  private List<Runnable> ownExercises() {
    Catalog catalog = plans.catalog();
    return answers.asMap().keySet().stream()
        .filter(question -> !question.shape.isLong())
        .limit(PRACTISED_QUERIES)
        .<Runnable>map(
            question ->
                () -> judge(question, new Plans(catalog, MAX_BYTES), new RowFormat.Recent()))
        .toList();
  }
}
