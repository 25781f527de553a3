package tidemark.postgres.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.catalog.Tripwires;

/**
 * Learns from the stream which commits have changed the catalog. It belongs to the stream's thread.
 *
 * <p>The decoder must know of each, in order to read the catalog as it was. So the WAL marks every
 * change to a row of any catalog, in any database, whatever command has made it. The decoder names
 * each such transaction in a debug message as it comes to the commit ({@code SnapBuildCommitTxn} in
 * snapbuild.c). A client may ask for those messages, and gets them in order with the rows.
 *
 * <p>No document promises this. So every commit counts as such a change on an untried version, and
 * until the decoder has been heard. See journal/catalog-in-the-stream.md.
 */
public final class CatalogCommits {
  static final String SETTING = "client_min_messages=debug2";

  private static final Pattern CHANGE =
      Pattern.compile(
          "(?:found top level|forced) transaction (\\d+)(?:, with catalog| to do time)");

  /** The decoder says this after each commit that it has sent, at the same level. */
  private static final String SIGN_OF_LIFE = "UpdateDecodingStats";

  /** Beyond this many, those that PostgreSQL already shows are forgotten, as one stands for all. */
  private static final int MAX_PENDING = 10_000;

  private final boolean isVersionTried;
  private final List<Integer> pending = new ArrayList<>();
  private volatile Snapshot shown = new Snapshot(0, Set.of());
  private boolean isHeard;

  CatalogCommits(int majorVersion) {
    isVersionTried = majorVersion * 1_0000 < Tripwires.FIRST_UNTRIED_VERSION;
  }

  /** Whether the catalog may have changed since the last commit that was streamed. */
  public boolean arePending() {
    return !isHeard || !pending.isEmpty();
  }

  /** Any thread may call it. */
  void onServer(Snapshot snapshot) {
    shown = snapshot;
  }

  void onNotice(String message) {
    if (message.startsWith(SIGN_OF_LIFE)) {
      isHeard = isVersionTried;
      return;
    }
    Matcher change = CHANGE.matcher(message);
    if (change.lookingAt()) {
      if (pending.size() % MAX_PENDING == MAX_PENDING - 1) {
        pending.removeIf(shown::sees);
      }
      pending.add(Integer.parseUnsignedInt(change.group(1)));
    }
  }

  /** The commit that the stream has just completed, with the changes up to it. */
  StreamedCommit mark(StreamedCommit commit) {
    if (!arePending()) {
      return commit;
    }
    if (!isHeard) {
      pending.add(commit.xid());
    }
    StreamedCommit marked = commit.following(List.copyOf(pending));
    pending.clear();
    return marked;
  }
}
