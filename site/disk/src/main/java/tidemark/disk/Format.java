package tidemark.disk;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.origin.LogMark;
import tidemark.sql.catalog.Catalog;

/** The label that is saved with a cache's rows. */
final class Format {
  /** Raise it when this, the blocks, or the encoding of keys, rows or the catalog changes. */
  static final int VERSION = 5;

  /** Which rows a store holds, and as of which point of the log. */
  record Contents(UUID epoch, List<LogMark> marks, long ts, Catalog catalog, Spans coverage) {}

  private Format() {}

  static byte[] encode(Contents contents) {
    return new ByteWriter()
        .uuid(contents.epoch)
        .int64(contents.ts)
        .int64(contents.catalog.version())
        .bytes(contents.catalog.encode())
        .list(contents.coverage.ranges(), KeyRange::writeTo)
        .list(contents.marks, LogMark::writeTo)
        .toBytes();
  }

  static Contents decode(byte[] label) {
    ByteReader in = new ByteReader(label);
    UUID epoch = in.uuid();
    long ts = in.int64();
    long catalogVersion = in.int64();
    Catalog catalog = Catalog.decode(in.bytes()).withVersion(catalogVersion);
    Spans coverage = new Spans(in.list(KeyRange::readFrom));
    List<LogMark> marks = in.remaining() == 0 ? List.of() : in.list(LogMark::readFrom);
    return new Contents(epoch, marks, ts, catalog, coverage);
  }
}
