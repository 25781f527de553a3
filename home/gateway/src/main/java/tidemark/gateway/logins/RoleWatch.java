package tidemark.gateway.logins;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.RoleNews;
import tidemark.postgres.catalog.Dictionaries;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Keeps track of changes to PostgreSQL's roles while a site asks or the pool has connections, so
 * that a login need be tried again only after one, and no plan outlasts the rights that it took.
 * See journal/watching-logins.md.
 */
public final class RoleWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RoleWatch.class);
  private static final long LOOK_NANOS = 400 * Scheduler.MILLIS;
  private static final long UNASKED_NANOS = 60 * Scheduler.SECONDS;
  private static final int MAX_CHANGED = 100_000;

  private final Scheduler scheduler;
  private final PostgresUrl url;
  private final BooleanSupplier isInUse;
  private final Consumer<Set<String>> onAltered;
  private final LongConsumer onHandEdit;
  private final Map<String, Long> changed = new HashMap<>();
  private final List<Runnable> awaitingLook = new ArrayList<>();
  private Set<String> watched = Set.of();
  private Map<String, RoleReader.Standing> standings = Map.of();
  private Map<String, String> verifiers = Map.of();
  private volatile Map<String, RoleReader.Stamp> stamps = Map.of();
  private long mark;
  private long allChanged;
  private long lookedNanos;
  private long askedNanos;

  /** The least that a look has lately taken. On a busy server the rest of its time is waiting. */
  private long costNanos = LOOK_NANOS;

  private boolean doubtsAll;
  private boolean isWanted;
  private boolean isLooking;

  // These belong to whichever thread is looking.
  private final HandEdits handEdits = new HandEdits();
  private final Dictionaries dictionaries = new Dictionaries();
  private volatile @Nullable Link link;
  private volatile @Nullable RoleReader reader;

  /**
   * @param onAltered takes the roles whose rights may have changed
   * @param onHandEdit run after one of the {@link HandEdits} or an edit of the {@link
   *     Dictionaries}, with a time that was before it
   */
  public RoleWatch(
      Scheduler scheduler,
      PostgresUrl url,
      BooleanSupplier isInUse,
      Consumer<Set<String>> onAltered,
      LongConsumer onHandEdit) {
    this.onHandEdit = onHandEdit;
    this.isInUse = isInUse;
    this.onAltered = onAltered;
    this.scheduler = scheduler;
    this.url = url;
    mark = url.machine().random().nextLong(1, 1L << 62);
    allChanged = mark + 1;
    scheduler.repeat(LOOK_NANOS, this::tick);
  }

  /** Of the newest look. A login that is tried now meets all that it saw. */
  long mark() {
    return mark;
  }

  boolean watches(String role) {
    return watched.contains(role);
  }

  /** Whether the newest look has succeeded. */
  boolean isCurrent() {
    return !standings.isEmpty();
  }

  RoleReader.Standing standingOf(String role) {
    return standings.getOrDefault(role, RoleReader.Standing.UNKNOWN);
  }

  /** Empty if it is not known. */
  String verifierOf(String role) {
    return verifiers.getOrDefault(role, "");
  }

  /** Has every login tried again, as if the next look found all roles changed. */
  void doubtAll() {
    doubtsAll = true;
  }

  /** Whether no look has found a change to a role since an earlier one. */
  boolean spares(String role, long since) {
    return new RoleNews(mark, 0, allChanged, changed).spares(role, since);
  }

  void tellNews(Note.AskRoles ask, Consumer<RoleNews> then) {
    long cameNanos = scheduler.nowNanos();
    askedNanos = cameNanos;
    isWanted = true;
    if (ask.awaitsLook()) {
      afterNextLook(() -> then.accept(newsSince(ask.since(), cameNanos)));
    } else {
      then.accept(newsSince(ask.since(), cameNanos));
    }
  }

  private RoleNews newsSince(long since, long cameNanos) {
    Map<String, Long> later = new HashMap<>(changed);
    later.values().removeIf(when -> when <= Math.max(since, allChanged));
    return new RoleNews(mark, Math.max(0, cameNanos - lookedNanos), allChanged, later);
  }

  /**
   * Runs a task after a look that begins after this call, even if it fails. Otherwise a role that
   * was made a moment before its login would seem to have changed since.
   */
  void afterNextLook(Runnable task) {
    askedNanos = scheduler.nowNanos();
    isWanted = true;
    awaitingLook.add(task);
    tick();
  }

  private void tick() {
    if (isInUse.getAsBoolean()) {
      askedNanos = scheduler.nowNanos();
      isWanted = true;
    }
    if (isLooking || !isWanted) {
      return;
    }
    long startNanos = scheduler.nowNanos();
    if (startNanos - askedNanos > UNASKED_NANOS) {
      isWanted = false;
      close();
      return;
    }
    isLooking = true;
    List<Runnable> tasks = List.copyOf(awaitingLook);
    awaitingLook.clear();
    url.machine()
        .start(
            "pool-roles",
            () -> {
              RoleReader.Look look = look();
              scheduler.execute(
                  () -> {
                    onLook(look, startNanos);
                    tasks.forEach(Runnable::run);
                  });
            });
  }

  private void endRest() {
    isLooking = false;
    if (!awaitingLook.isEmpty()) {
      tick();
    }
  }

  private RoleReader.@Nullable Look look() {
    try {
      RoleReader current = reader;
      if (current == null) {
        Link opened = Link.open(url);
        link = opened;
        current = new RoleReader(opened, stamps);
        reader = current;
      }
      boolean hasNewFiles = dictionaries.haveChanged(current.link);
      if (handEdits.areNew(current.link) || hasNewFiles) {
        scheduler.execute(() -> onHandEdit.accept(lookedNanos));
      }
      return current.look();
    } catch (SQLException failure) {
      LOG.debug("Cannot read PostgreSQL's roles: {}", Link.describe(failure));
      close();
      return null;
    }
  }

  private void onLook(RoleReader.@Nullable Look look, long startNanos) {
    // However many log in, looking takes only a part of one of PostgreSQL's cores.
    long tookNanos = scheduler.nowNanos() - startNanos;
    costNanos = Math.min(tookNanos, costNanos + costNanos / 32 + 1_000);
    long restNanos = Math.min(5 * costNanos - tookNanos, LOOK_NANOS / 4);
    scheduler.schedule(Math.max(0, restNanos), this::endRest);
    standings = look == null ? Map.of() : look.standings();
    if (look != null) {
      mark++;
      lookedNanos = startNanos;
      stamps = look.stamps();
      if (!look.altered().isEmpty()) {
        onAltered.accept(look.altered());
      }
      watched = look.watched();
      verifiers = look.verifiers();
      look.changed().forEach(role -> changed.put(role, mark));
      if (look.allChanged() || doubtsAll || changed.size() > MAX_CHANGED) {
        doubtsAll = false;
        allChanged = mark;
        changed.clear();
      }
    }
  }

  @Override
  public void close() {
    Link open = link;
    reader = null;
    link = null;
    if (open != null) {
      open.close();
    }
  }
}
