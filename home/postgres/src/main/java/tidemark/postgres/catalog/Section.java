package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/** Queries of the catalog whose rows are kept for as long as a cheaper query gives the same. */
final class Section {
  private final Map<String, List<?>> keptRows = new HashMap<>();
  private final Map<String, List<?>> newRows = new HashMap<>();
  private @Nullable String keptVersion;
  private String version = "";

  /** Asks for the version, in the snapshot of the queries that follow. */
  void ask(Batch batch, String versionSql) {
    batch.each(versionSql, row -> version = row.getString(1));
  }

  /** Gives the rows after {@link #onRead}. */
  @SuppressWarnings("unchecked")
  <T> Supplier<List<T>> list(Batch batch, String sql, Link.RowReader<T> reader) {
    if (!version.equals(keptVersion)) {
      newRows.put(sql, batch.list(sql, reader));
    }
    return () -> (List<T>) Objects.requireNonNull(keptRows.get(sql));
  }

  String version() {
    return version;
  }

  void onRead() {
    keptRows.putAll(newRows);
    newRows.clear();
    keptVersion = version;
  }
}
