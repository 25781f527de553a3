package tidemark.session.kept;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.footprint.Footprint;
import tidemark.sql.planner.StatementKeys;
import tidemark.sql.syntax.Mentions;

/** Remembers, for one loop, of which queries PostgreSQL's answers may be kept. */
public final class Footprints {
  private static final int MAX_QUERY_CHARS = 64 << 10;
  private static final long MAX_CHARS = 2 << 20;
  private static final int ENTRY_CHARS = 256;

  /** It has either a footprint, or a reason if it is a query. */
  public record Finding(@Nullable Footprint footprint, String reason) {
    private static final Finding NO_QUERY = new Finding(null, "");
  }

  private record Question(Verdicts.View view, String sql) {}

  private final Verdicts verdicts;
  private final Cache<Question, Finding> findings =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARS)
          .<Question, Finding>weigher((question, _) -> ENTRY_CHARS + 2 * question.sql.length())
          .build();
  private long catalogVersion;

  public Footprints(Verdicts verdicts) {
    this.verdicts = verdicts;
  }

  public Finding on(Text text, PostgresSettings settings, Catalog catalog) {
    Traits traits = text.traits();
    if (!traits.onlyReads || !traits.isData || traits.namesOurs || !settings.readsAsWeDo) {
      return Finding.NO_QUERY;
    }
    if (text.sql.length() > MAX_QUERY_CHARS) {
      return new Finding(null, "it is too long");
    }
    if (catalogVersion != catalog.version()) {
      catalogVersion = catalog.version();
      findings.invalidateAll();
    }
    Finding finding =
        findings.get(
            new Question(settings.view(verdicts), text.sql), question -> find(question, catalog));
    if (finding.footprint != null) {
      for (String name : finding.footprint.settings()) {
        if (!settings.bearsOnAnswers(name)) {
          return new Finding(
              null, "it reads the setting \"" + name + "\", which the site does not follow");
        }
      }
    }
    return finding;
  }

  /** Adds to why the site does not run a query why it keeps no answer to it either. */
  public SqlException explain(
      SqlException cause,
      @Nullable Text text,
      PostgresSettings settings,
      @Nullable Catalog catalog) {
    String reason = text == null || catalog == null ? "" : on(text, settings, catalog).reason;
    return reason.isEmpty()
            || cause.getMessage().contains(reason)
            || cause.getMessage().equals(Reasons.WRITES)
        ? cause
        : new SqlException(cause.state(), cause.getMessage() + "; no answer is kept, as " + reason);
  }

  /** Whether PostgreSQL may read one of a Bind's values from its clock. */
  public static boolean mayReadClock(WaitingMessage bind) {
    // Longer values would keep the event loop for too long to search.
    return bind.message.bytes().length > Shape.LONG_WEIGHT
        || Mentions.CLOCK_WORD
            .matcher(
                StandardCharsets.ISO_8859_1.decode(bind.message.body().position(bind.valuesStart)))
            .find();
  }

  /** The words of a query do not show the types that its client has declared. */
  public static boolean allowsTypes(Text text, Catalog catalog) {
    return text.declaredTypes == null
        || text.declaredTypes.stream().allMatch(oid -> Footprint.allowsParameter(oid, catalog));
  }

  private static Finding find(Question question, Catalog catalog) {
    try {
      question.view.role.requireSameIn(catalog);
      String sql = FramedMessage.toText(question.sql);
      StatementKeys.requireInSites(sql, catalog);
      // Texts that are not UTF-8 would be decoded alike.
      return FramedMessage.fromText(sql).equals(question.sql)
          ? new Finding(Footprint.of(sql, question.view.viewer, catalog), "")
          : Finding.NO_QUERY;
    } catch (SqlException reason) {
      return new Finding(null, reason.getMessage());
    }
  }
}
