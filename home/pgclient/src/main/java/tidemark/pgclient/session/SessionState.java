package tidemark.pgclient.session;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.TransactionEffects;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;

/** What a session has in PostgreSQL between its transactions. A {@code Review} keeps it current. */
public final class SessionState {
  private static final int MAX_UNPARSED = 10_000;

  /** Statements whose Parse has not succeeded. The site may use one before it learns that. */
  public final SequencedSet<Long> unparsed = new LinkedHashSet<>();

  /** What its role and its database had set for it when it logged in. */
  public final Map<String, String> defaults;

  public final String applicationName;

  /** Whether reads are likely to wait for its writes, which are then each worth a seal. */
  public final boolean isReadBack;

  /** The start-up parameters that a new connection is known to need, to have those defaults. */
  public Map<String, String> startsWith = Map.of();

  /** Names it to the one connection that has all that it has left behind. */
  public long session;

  public Hidden hidden;

  /** What it has changed since. */
  public Map<String, String> settings;

  /** When its {@code statement_timeout} ends its present wait for a connection; 0 for never. */
  public long deadlineNanos;

  /** Whether what it waits with may set one of PL/pgSQL's settings. */
  public boolean namesPlpgsqlSetting;

  /** Whether a used connection has refused one of its settings, perhaps for a library there. */
  public boolean needsNewConnection;

  /** From its {@link Note.Arrive} until the site has been told what settings that gave it. */
  public boolean isArriving;

  public boolean hasTemporaries;
  private boolean hasTemporarySchema;
  public boolean hasPrepared;

  /** Locks, cursors and channels. */
  boolean holdsMore;

  /** Whether it has a setting that only a routine had the right to give it. */
  public boolean hasPrivilegedSetting;

  /** Whether it may have something that PostgreSQL cannot show, and that so pins it for good. */
  public boolean hidesState;

  /** Whether it has run code that only may have left such a thing. That pins it for good too. */
  private boolean hasRunUnreadCode;

  /** What it ran while it had temporary objects or prepared statements, which may run it again. */
  public Code retained = new Code();

  public final long openingToken;

  /** By when it had logged in. */
  public long loginNanos = Long.MAX_VALUE;

  public SessionState(Note.Open opening) {
    openingToken = opening.token();
    defaults = opening.defaults();
    applicationName = opening.applicationName();
    settings = opening.settings();
    session = opening.session();
    hidden = opening.hidden();
    isReadBack = opening.readers() != Note.Readers.NONE;
  }

  /**
   * It has come to another connection than its last. It takes a new name, so that what it has left
   * there, on any home node, can never pass for current.
   */
  void onMoved(long newName) {
    session = newName;
    hidden = hidden.afterMoving();
  }

  /**
   * Takes what its connection has been found to hold.
   *
   * @param maker the code that has just run, and so may have made them
   */
  public void hold(Holdings found, Code maker) {
    hasTemporaries = found.hasTemporaries();
    hasTemporarySchema = found.hasTemporarySchema();
    hasPrepared = found.hasPrepared();
    holdsMore = found.hasMore();
    if (hasTemporaries || hasPrepared) {
      retained.add(maker);
    } else {
      retained = new Code();
    }
  }

  public boolean holdsAnything() {
    return hasTemporaries || hasPrepared || holdsMore;
  }

  public void noteRun(Consequences consequences) {
    hidesState |= consequences.has(Effect.HIDES_STATE);
    if (consequences.has(Effect.KEEPS_UNREAD_STATE)) {
      hasRunUnreadCode = true;
      hidden = hidden.afterRunning();
    }
  }

  public boolean isPinned() {
    return hasRunUnreadCode || isKnownToHold();
  }

  /** Such a session may be ended to make room, since most have nothing that they would miss. */
  public boolean isPinnedByDoubt() {
    return hasRunUnreadCode && !isKnownToHold();
  }

  private boolean isKnownToHold() {
    return holdsAnything() || hasPrivilegedSetting || hidesState;
  }

  public void noteUnparsed(long statement) {
    unparsed.add(statement);
    if (unparsed.size() > MAX_UNPARSED) {
      unparsed.removeFirst();
    }
  }

  /** Takes for its own all that its connection has, except what the pool has set there. */
  public void adopt(Residue residue) {
    Map<String, String> own = new HashMap<>(residue.settings());
    residue
        .overridesFor(defaults)
        .forEach(
            (name, value) -> {
              if (!value.equals(settings.get(name))) {
                own.remove(name, value);
              }
            });
    // A reset undoes what a login trigger has set, but not the name that the client has given.
    if (!applicationName.isEmpty()) {
      own.putIfAbsent("application_name", applicationName);
    }
    settings = Map.copyOf(own);
  }

  /** For a group that has changed nothing. */
  public Note.Settled settled(long token) {
    return settled(Coverage.of(token), TransactionEffects.NOTHING, null);
  }

  public Note.Settled settled(
      Coverage coverage, TransactionEffects doings, @Nullable Map<String, String> newSettings) {
    Map<String, String> told = newSettings == null && isArriving ? settings : newSettings;
    isArriving = false;
    return new Note.Settled(
        coverage, doings, isPinned(), hasTemporaries, hasTemporarySchema, told, session, hidden);
  }
}
