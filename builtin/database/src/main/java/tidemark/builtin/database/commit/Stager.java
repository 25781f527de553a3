package tidemark.builtin.database.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.View;
import tidemark.store.state.LogEntry;
import tidemark.store.state.StagedRuns;

/**
 * Feeds the chunks of runs into batches, a few to each, so that small commits flow between them.
 */
final class Stager {
  /** Chunks in a batch that has no commits to delay. One that has takes a single chunk. */
  private static final int CHUNKS_WHEN_ALONE = 4;

  private static final class Upload {
    final long runId;
    final Iterator<Chunk> chunks;
    final Runnable onSent;

    Upload(long runId, SortedChunks run, Runnable onSent) {
      this.runId = runId;
      this.chunks = run.chunks().iterator();
      this.onSent = onSent;
    }
  }

  private final ArrayDeque<Upload> uploads = new ArrayDeque<>();
  private final BooleanSupplier isBacklogged;
  private long lastRunId;

  Stager(long lastRunId, BooleanSupplier isBacklogged) {
    this.isBacklogged = isBacklogged;
    this.lastRunId = lastRunId;
  }

  long add(SortedChunks run, Runnable onSent) {
    uploads.add(new Upload(++lastRunId, run, onSent));
    return lastRunId;
  }

  void remove(long runId) {
    uploads.removeIf(upload -> upload.runId == runId);
  }

  /** Whether there is a chunk to send, and neither the folder nor the followers are far behind. */
  boolean canSend(View view) {
    return !uploads.isEmpty()
        && view.runs().size() < StagedRuns.BACKLOG_RUNS
        && view.runs().stream().mapToLong(SortedChunks::bytes).sum() < StagedRuns.BACKLOG_BYTES
        && !isBacklogged.getAsBoolean();
  }

  /** The next batch's chunks. The callback of each run that they complete goes into the list. */
  List<LogEntry.Staged> take(boolean batchHasCommits, List<Runnable> sent) {
    List<LogEntry.Staged> pieces = new ArrayList<>();
    int bytes = 0;
    int most = batchHasCommits ? 1 : CHUNKS_WHEN_ALONE;
    while (pieces.size() < most && bytes < 1 << 20 && !uploads.isEmpty()) {
      Upload upload = uploads.remove();
      byte[] chunk = upload.chunks.next().bytes();
      pieces.add(new LogEntry.Staged(upload.runId, chunk));
      bytes += chunk.length;
      if (upload.chunks.hasNext()) {
        uploads.add(upload);
      } else {
        sent.add(upload.onSent);
      }
    }
    return pieces;
  }
}
