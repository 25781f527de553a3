package tidemark.node.status;

import java.util.function.LongBinaryOperator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Counts of a node's work, be that in all or in a second.
 *
 * @param local reads answered in the site
 * @param forwarded reads that home or PostgreSQL answered
 * @param databaseReads queries and range fetches that a home node ran
 * @param postgresReads the part of the forwarded reads that PostgreSQL answered
 */
public record Traffic(
    long local,
    long forwarded,
    long refused,
    long commits,
    long databaseReads,
    long postgresReads) {
  static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0);

  Traffic combine(Traffic other, LongBinaryOperator operator) {
    return new Traffic(
        operator.applyAsLong(local, other.local),
        operator.applyAsLong(forwarded, other.forwarded),
        operator.applyAsLong(refused, other.refused),
        operator.applyAsLong(commits, other.commits),
        operator.applyAsLong(databaseReads, other.databaseReads),
        operator.applyAsLong(postgresReads, other.postgresReads));
  }

  void writeTo(ByteWriter out) {
    out.varLong(local).varLong(forwarded).varLong(refused).varLong(commits).varLong(databaseReads);
    out.varLong(postgresReads);
  }

  static Traffic readFrom(ByteReader in) {
    return new Traffic(
        in.varLong(), in.varLong(), in.varLong(), in.varLong(), in.varLong(), in.varLong());
  }
}
