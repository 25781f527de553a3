package tidemark.store.state;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.log.Frame;

/** An entry of the replicated log. */
public sealed interface LogEntry {
  int BATCH = 0;
  int OPENING = 1;
  int BASIS = 2;

  /** Names one unbroken spell of one sequencer. */
  long tenure();

  byte[] encode();

  /**
   * Starts a tenure, after which the batches of all others are void.
   *
   * @param historyId names the epoch, and the history too if the database is new or just restored
   * @param startTs the time, below which that history does not start
   * @param isStartFinal false in the first two formats, where each replica raised the start to what
   *     its own restore had asked for
   * @param forgetsEpochs whether the earlier epochs cease to count as this log's
   */
  record Opening(
      long tenure, UUID historyId, long startTs, boolean isStartFinal, boolean forgetsEpochs)
      implements LogEntry {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().int8(OPENING).int64(tenure).uuid(historyId).int64(startTs);
      return out.bool(isStartFinal).bool(forgetsEpochs).toBytes();
    }
  }

  /** What the leader held once it had applied its opening. Every replica must hold the same. */
  record Basis(long tenure, UUID history, long closedTs) implements LogEntry {
    @Override
    public byte[] encode() {
      return new ByteWriter().int8(BASIS).int64(tenure).uuid(history).int64(closedTs).toBytes();
    }
  }

  /** The next chunk of a run that has not committed yet. */
  record Staged(long runId, byte[] chunk) {}

  /** The highest value that a sequence has given. */
  record SequenceMark(int sequenceId, long value) {}

  /**
   * What a batch adds when the store is a mirror.
   *
   * @param micros the time, which a mirror's timestamps do not tell
   * @param droppedIndexes those to be emptied, whether a catalog ever named them or not
   * @param position the follower's, or no bytes if it is as it was
   * @param sources likewise
   * @param newHistory the history that starts with it, if any
   */
  record Mirrored(
      long micros,
      List<Integer> droppedIndexes,
      byte[] position,
      byte[] sources,
      @Nullable UUID newHistory) {
    void writeTo(ByteWriter out) {
      out.int64(micros).list(droppedIndexes, (id, to) -> to.varLong(id));
      out.bytes(position).bytes(sources).bool(newHistory != null);
      if (newHistory != null) {
        out.uuid(newHistory);
      }
    }

    static Mirrored readFrom(ByteReader in) {
      return new Mirrored(
          in.int64(),
          in.list(ByteReader::varInt),
          in.bytes(),
          in.bytes(),
          in.bool() ? in.uuid() : null);
    }
  }

  /**
   * Commits that become durable together. It is void unless its tenure is the current one and its
   * frame starts where the last one ended.
   *
   * @param commits how many it holds
   * @param catalog the new catalog, or {@link #patchedCatalog}, or no bytes
   * @param committedRuns oldest first; all lie beneath {@code writes}
   * @param writes a {@code Chunk}
   * @param outcomes as {@link Outcomes#append} writes them
   * @param isLandmark whether it holds a commit that its frame does not spell out row by row
   */
  record Batch(
      long tenure,
      Frame frame,
      int commits,
      long lastCommitTs,
      boolean isLandmark,
      byte[] catalog,
      List<Staged> staged,
      List<Long> committedRuns,
      List<Long> abandonedRuns,
      byte[] writes,
      List<SequenceMark> sequences,
      byte[] outcomes,
      @Nullable Mirrored mirrored)
      implements LogEntry {
    /** Stands for a catalog that is known only by the patch with which the frame begins. */
    public static byte[] patchedCatalog() {
      return new byte[1];
    }

    boolean isCatalogPatched() {
      return catalog.length == 1;
    }

    /** When it was made. */
    public long micros() {
      return mirrored == null ? frame.closedTs() : mirrored.micros;
    }

    @Override
    public byte[] encode() {
      int size = frame.encoded().length + writes.length + outcomes.length + 256;
      for (Staged piece : staged) {
        size += piece.chunk.length;
      }
      ByteWriter out = new ByteWriter(size).int8(BATCH).int64(tenure);
      frame.writeTo(out);
      out.varLong(commits).int64(lastCommitTs).bool(isLandmark).bytes(catalog);
      out.list(staged, (piece, to) -> to.varLong(piece.runId).bytes(piece.chunk));
      out.list(committedRuns, (id, to) -> to.varLong(id));
      out.list(abandonedRuns, (id, to) -> to.varLong(id));
      out.bytes(writes);
      out.list(sequences, (mark, to) -> to.varLong(mark.sequenceId).varLong(mark.value));
      out.bytes(outcomes);
      if (mirrored != null) {
        mirrored.writeTo(out);
      }
      return out.toBytes();
    }
  }

  /** The timestamp that a batch closes, without decoding the rest; 0 for any other entry. */
  static long closedTsOf(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.int8() != BATCH) {
      return 0;
    }
    in.skip(Long.BYTES);
    return in.varLong() + in.varLong();
  }

  static LogEntry decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return switch (in.int8()) {
      case BATCH -> readBatch(in);
      case OPENING ->
          new Opening(
              in.int64(),
              in.uuid(),
              in.int64(),
              in.remaining() > 0 && in.bool(),
              in.remaining() > 0 && in.bool());
      case BASIS -> new Basis(in.int64(), in.uuid(), in.int64());
      default -> throw ByteReader.malformed();
    };
  }

  private static Batch readBatch(ByteReader in) {
    return new Batch(
        in.int64(),
        Frame.readFrom(in),
        in.varInt(),
        in.int64(),
        in.bool(),
        in.bytes(),
        in.list(from -> new Staged(from.varLong(), from.bytes())),
        in.list(ByteReader::varLong),
        in.list(ByteReader::varLong),
        in.bytes(),
        in.list(from -> new SequenceMark(from.varInt(), from.varLong())),
        in.bytes(),
        in.remaining() == 0 ? null : Mirrored.readFrom(in));
  }
}
