package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.TimeZones;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Definitions;

/**
 * What this process knows of PostgreSQL's time zones, for each run of a server.
 *
 * <p>A new run may have other rules, and comparing all zones takes longer than sites can do without
 * a seal. So its first answer is a <b>partial</b> one, which vouches only for the zones that nodes
 * have used, and leaves the others to PostgreSQL. The {@link Survey} gets a whole one soon after.
 */
final class ServerZones {
  private static final Duration LONGEST_TRUST = Duration.ofHours(1);
  private static final int MAX_RUNS = 8;

  /** Servers' usual defaults, which a new session may be the first to use. */
  private static final List<String> USUAL = List.of("UTC", "Etc/UTC", "GMT");

  private sealed interface Answer {
    DifferingZones zones();
  }

  private record Partial(DifferingZones zones) implements Answer {}

  private record Whole(String glance, DifferingZones zones, Instant time) implements Answer {
    /** The glance comes first, so that an update which overtakes the rest shows in the next. */
    static Whole of(Link link) throws SQLException {
      return new Whole(ZoneReader.glance(link), ZoneReader.readAll(link), Instant.now());
    }
  }

  /** The newest run last. Guarded by itself. */
  private static final SequencedMap<String, Answer> BY_RUN = new LinkedHashMap<>();

  private ServerZones() {}

  /**
   * @param run as in {@link ServerCatalog.Database#serverStart}
   * @param sealed what the sites have now
   */
  static DifferingZones read(Link link, String run, Definitions sealed) throws SQLException {
    Answer known = answerOf(run);
    if (known != null) {
      return known.zones();
    }
    Answer earlier = newest();
    if (earlier == null || sealed.serverStart().isEmpty()) {
      return readOnce(link, run);
    }
    boolean hasZones = sealed.serverVersion() != 0;
    // This process has seen an earlier run, so that seal is a peer's and not an earlier release's.
    if (hasZones && sealed.serverStart().equals(run)) {
      return keep(run, new Partial(sealed.zones()));
    }
    DifferingZones rules = hasZones ? sealed.zones() : earlier.zones();
    List<String> wanted =
        Stream.concat(USUAL.stream(), TimeZones.used().stream())
            .distinct()
            .filter(zone -> !rules.isAnyIn(zone))
            .toList();
    return keep(run, new Partial(rules.limitedTo(ZoneReader.unchanged(link, wanted, rules))));
  }

  private static synchronized DifferingZones readOnce(Link link, String run) throws SQLException {
    Answer known = answerOf(run);
    return known != null ? known.zones() : keep(run, Whole.of(link));
  }

  /** The rules may be updated while the server runs, but a session keeps those that it has used. */
  static void readAgain(Link fresh) throws SQLException {
    keep(fresh.serverStart(), Whole.of(fresh));
  }

  static boolean isPartial(String run) {
    return answerOf(run) instanceof Partial;
  }

  /** Whether its run's answer is partial or old, or a new session's rules are plainly others. */
  static boolean isOutdated(Link fresh, String run) throws SQLException {
    return switch (answerOf(run)) {
      case null -> false;
      case Partial _ -> true;
      case Whole whole ->
          whole.time.plus(LONGEST_TRUST).isBefore(Instant.now())
              || !whole.glance.equals(ZoneReader.glance(fresh));
    };
  }

  static DifferingZones latest(Definitions definitions) {
    Answer answer = answerOf(definitions.serverStart());
    return answer == null ? definitions.zones() : answer.zones();
  }

  private static @Nullable Answer answerOf(String run) {
    synchronized (BY_RUN) {
      return BY_RUN.get(run);
    }
  }

  private static @Nullable Answer newest() {
    synchronized (BY_RUN) {
      return BY_RUN.isEmpty() ? null : BY_RUN.sequencedValues().getLast();
    }
  }

  private static DifferingZones keep(String run, Answer answer) {
    synchronized (BY_RUN) {
      BY_RUN.putLast(run, answer);
      if (BY_RUN.size() > MAX_RUNS) {
        BY_RUN.pollFirstEntry();
      }
    }
    return answer.zones();
  }
}
