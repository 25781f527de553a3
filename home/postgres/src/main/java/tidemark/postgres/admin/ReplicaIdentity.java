package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.connect.Link;

/**
 * A replica identity that Tidemark may give a table. Each kind has a publication that sends
 * nothing, and lists the tables whose identity is ours to put back.
 */
enum ReplicaIdentity {
  /** Only ever put back: it made PostgreSQL refuse changes to the index and its columns. */
  INDEX('i', "_identities"),
  WHOLE_ROW('f', "_full_identities");

  /**
   * Whether PostgreSQL refuses a published table's updates, given its rows of {@code pg_class} and
   * {@code pg_publication_rel}.
   */
  static final String IS_LACKING =
      """
      CASE relreplident WHEN 'f'
        THEN pg_catalog.current_setting('server_version_num')::int >= 180000 AND EXISTS (
          SELECT FROM pg_catalog.pg_attribute
          WHERE attrelid = prrelid AND attgenerated <> '' AND NOT attisdropped)
        ELSE NOT EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = prrelid AND indimmediate
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END) END
      """;

  /** As in {@code pg_class.relreplident}. */
  final char code;

  final String publication;

  ReplicaIdentity(char code, String suffix) {
    this.code = code;
    publication = ServerCatalog.PUBLICATION + suffix;
  }

  /** Whether a table that has it from us could not be followed without it. */
  boolean isNeededBy(Followable.@Nullable Leaf leaf, int serverVersion) {
    return this == WHOLE_ROW
        && serverVersion < 18_0000
        && leaf != null
        && leaf.table().identity() == code
        && leaf.table().indexes().stream()
            .noneMatch(index -> index.isPrimary() && index.isUnique());
  }

  Set<Long> tables(Link link) throws SQLException {
    return new TreeSet<>(
        link.list(
            "SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid"
                + " WHERE pubname = ?",
            row -> row.getLong(1),
            publication));
  }
}
