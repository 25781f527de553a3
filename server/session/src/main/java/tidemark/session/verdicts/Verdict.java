package tidemark.session.verdicts;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.queries.Pace;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;
import tidemark.sql.Shape;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Served;
import tidemark.sql.syntax.Lexemes;

/** That the site answers a query exactly as PostgreSQL would, for one catalog and one view. */
public final class Verdict {
  static final long NO_CATALOG = -1;

  /** How a prepared statement refers to one. Its plan counts in no connection's memory. */
  public static final class Handle {
    /** Null once its loop has let go of it. */
    public @Nullable Verdict verdict;
  }

  public final Handle handle = new Handle();
  public final Verdicts.View view;
  public final long catalogVersion;
  public final Served served;
  public final Shape shape;
  public final Query query;
  public final List<Integer> parameterOids;
  public final List<SqlType> parameterTypes;

  /** The {@link FramedMessage#resultType} of its rows. */
  public final long resultType;

  /** Whether a migration or a grant could change its answer. */
  public final boolean restsOnCatalog;

  /** The ids of the primary indexes of its tables; null if they are not known. */
  public @Nullable List<Integer> tables;

  /** When it last met data that only PostgreSQL can compute on; 0 if it has not lately. */
  public long gaveUpNanos;

  public String whyGaveUp = "";

  /** Null until a call has been too slow. */
  public @Nullable Pace pace;

  public boolean hasSoughtPace;

  private @Nullable PlainQuery plain;

  Verdict(Verdicts.View view, long catalogVersion, Served served, RowFormat.Recent formats) {
    handle.verdict = this;
    this.view = view;
    this.catalogVersion = catalogVersion;
    this.served = served;
    shape = served.shape();
    query = served.plan();
    restsOnCatalog = query.readsTables() || !Lexemes.of(shape.sql()).selectsOnlyConstants();
    parameterOids = served.parameterOids();
    parameterTypes = List.copyOf(query.parameterTypes().subList(0, parameterOids.size()));
    Output description = new Output(256);
    formats.of(query.columns(), Formats.TEXT, ZoneOffset.UTC).describe(description);
    resultType = new FramedMessage('T', description.since(0), true, true).resultType();
  }

  /** A copy that has met nothing yet. */
  Verdict(Verdict other, long catalogVersion) {
    handle.verdict = this;
    view = other.view;
    this.catalogVersion = catalogVersion;
    served = other.served;
    shape = other.shape;
    query = other.query;
    restsOnCatalog = other.restsOnCatalog;
    parameterOids = other.parameterOids;
    parameterTypes = other.parameterTypes;
    resultType = other.resultType;
    tables = other.tables;
  }

  /** A read that waits must know its verdict again, though the loop has made a new copy. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Verdict verdict
        && served.equals(verdict.served)
        && view.equals(verdict.view)
        && catalogVersion == verdict.catalogVersion;
  }

  @Override
  public int hashCode() {
    return served.hashCode();
  }

  /** Whether the query is about Tidemark or the session, and not about the database. */
  public boolean isOwn() {
    return catalogVersion == NO_CATALOG;
  }

  /** Null if it depends on more than its values and its tables. */
  public @Nullable PlainQuery plain() {
    if (plain == null
        && !isOwn()
        && query.readsTables()
        && !query.isVolatile()
        && !served.readsSettings()) {
      ZoneId zone = Objects.requireNonNull(view.zone);
      plain =
          new PlainQuery(
              shape,
              catalogVersion,
              parameterTypes,
              query.columns(),
              zone,
              view.zoneName,
              query,
              served,
              tables);
    }
    return plain;
  }
}
