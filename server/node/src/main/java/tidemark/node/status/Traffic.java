package tidemark.node.status;

import java.util.function.LongBinaryOperator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Counts of a node's work, be that in all or in a second.
 *
 * @param local reads answered in the site
 * @param forwarded reads that waited for home, or for PostgreSQL
 * @param databaseReads queries and range fetches that the database ran
 */
public record Traffic(long local, long forwarded, long refused, long commits, long databaseReads) {
  static final Traffic NONE = new Traffic(0, 0, 0, 0, 0);

  Traffic combine(Traffic other, LongBinaryOperator operator) {
    return new Traffic(
        operator.applyAsLong(local, other.local),
        operator.applyAsLong(forwarded, other.forwarded),
        operator.applyAsLong(refused, other.refused),
        operator.applyAsLong(commits, other.commits),
        operator.applyAsLong(databaseReads, other.databaseReads));
  }

  void writeTo(ByteWriter out) {
    out.varLong(local).varLong(forwarded).varLong(refused).varLong(commits).varLong(databaseReads);
  }

  static Traffic readFrom(ByteReader in) {
    return new Traffic(in.varLong(), in.varLong(), in.varLong(), in.varLong(), in.varLong());
  }
}
