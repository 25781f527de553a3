package tidemark.store.state;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.log.SchemaChange;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.sql.catalog.Catalog;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.rows.StorageKeys;

/** The replica's own records in storage. */
public final class Meta {
  private static final byte[] PROGRESS = {'p'};
  private static final byte[] HISTORY = {'h'};
  private static final byte[] MARK = {'m'};
  private static final byte[] CATALOG = {'c'};

  /** Followed by the version of the catalog to which the patch applies. */
  private static final byte PATCH = 'C';

  private static final byte[] RESTORED_ABOVE = {'r'};
  private static final byte[] UPSTREAM_POSITION = {'u'};
  private static final byte[] UPSTREAM_SOURCES = {'t'};

  private Meta() {}

  public static Progress progress(Storage.Snapshot stored) {
    byte[] bytes = stored.get(Space.META, PROGRESS);
    return bytes == null ? Progress.EMPTY : Progress.decode(bytes);
  }

  public static void put(Storage.Edits edits, Progress progress) {
    edits.put(Space.META, PROGRESS, progress.encode());
  }

  public static @Nullable History history(Storage.Snapshot stored) {
    byte[] bytes = stored.get(Space.META, HISTORY);
    return bytes == null ? null : History.readFrom(new ByteReader(bytes));
  }

  public static void put(Storage.Edits edits, History history) {
    ByteWriter out = new ByteWriter();
    history.writeTo(out);
    edits.put(Space.META, HISTORY, out.toBytes());
  }

  static LogMark mark(Storage.Snapshot stored) {
    byte[] bytes = stored.get(Space.META, MARK);
    return bytes == null ? LogMark.NONE : LogMark.readFrom(new ByteReader(bytes));
  }

  static void put(Storage.Edits edits, LogMark mark) {
    ByteWriter out = new ByteWriter();
    mark.writeTo(out);
    edits.put(Space.META, MARK, out.toBytes());
  }

  static Catalog catalog(Storage.Snapshot stored) {
    byte[] bytes = stored.get(Space.META, CATALOG);
    Catalog catalog = bytes == null ? Catalog.EMPTY : Catalog.decode(bytes);
    for (byte[] patch; (patch = stored.get(Space.META, patchKey(catalog.version()))) != null; ) {
      ByteReader in = new ByteReader(patch);
      catalog = new SchemaChange(in.varLong(), in.bytes(), true, List.of()).applyTo(catalog);
    }
    return catalog;
  }

  static void putCatalog(Storage.Edits edits, byte[] catalog) {
    edits.put(Space.META, CATALOG, catalog);
    edits.deleteRange(Space.META, new byte[] {PATCH}, new byte[] {PATCH + 1});
  }

  static void putPatch(Storage.Edits edits, long version, SchemaChange patch) {
    edits.put(
        Space.META,
        patchKey(version),
        new ByteWriter().varLong(patch.commitTs()).bytes(patch.catalog()).toBytes());
  }

  private static byte[] patchKey(long version) {
    return new ByteWriter(16).int8(PATCH).int64(version).toBytes();
  }

  /** The timestamp above which the last restore asked its history to start; 0 if there was none. */
  static long restoredAboveTs(Storage.Snapshot stored) {
    return number(stored, RESTORED_ABOVE);
  }

  public static void putRestoredAboveTs(Storage.Edits edits, long ts) {
    edits.put(Space.META, RESTORED_ABOVE, StorageKeys.ofNumber(ts));
  }

  public static byte[] upstreamPosition(Storage.Snapshot stored) {
    return Objects.requireNonNullElse(stored.get(Space.META, UPSTREAM_POSITION), new byte[0]);
  }

  public static byte[] upstreamSources(Storage.Snapshot stored) {
    return Objects.requireNonNullElse(stored.get(Space.META, UPSTREAM_SOURCES), new byte[0]);
  }

  static void put(Storage.Edits edits, LogEntry.Mirrored mirrored) {
    if (mirrored.position().length > 0) {
      edits.put(Space.META, UPSTREAM_POSITION, mirrored.position());
    }
    if (mirrored.sources().length > 0) {
      edits.put(Space.META, UPSTREAM_SOURCES, mirrored.sources());
    }
  }

  static long sequence(Storage.Snapshot stored, int sequenceId) {
    return number(stored, sequenceKey(sequenceId));
  }

  static void put(Storage.Edits edits, LogEntry.SequenceMark mark) {
    edits.put(Space.META, sequenceKey(mark.sequenceId()), StorageKeys.ofNumber(mark.value()));
  }

  private static byte[] sequenceKey(int sequenceId) {
    return new ByteWriter(16).int8('s').varLong(sequenceId).toBytes();
  }

  private static long number(Storage.Snapshot stored, byte[] key) {
    byte[] bytes = stored.get(Space.META, key);
    return bytes == null ? 0 : new ByteReader(bytes).int64();
  }
}
