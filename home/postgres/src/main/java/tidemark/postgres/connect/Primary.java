package tidemark.postgres.connect;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * What a look at a primary has shown.
 *
 * @param server its run
 * @param reign with the adoption that its seat shows
 * @param hasSlot whether it has Tidemark's, which no base backup and no rewound server does
 * @param seat as its database holds it
 */
record Primary(String server, Reign reign, boolean hasSlot, @Nullable PrimaryRecord seat) {
  Primary {
    reign = new Reign(reign.system(), reign.timeline(), seat == null ? 0 : seat.reign().adoption());
  }

  boolean isUsedRun() {
    return seat != null && seat.server().equals(server);
  }

  /** Whether home has used its database on this timeline, so that its seat says all about it. */
  boolean wasUsed() {
    return seat != null && seat.wasUsed() && seat.reign().equals(reign);
  }

  boolean isLaterThan(PrimaryRecord other) {
    return reign.system() == other.reign().system() && reign.timeline() > other.reign().timeline();
  }

  /** False after an upgrade, or a restore of an earlier timeline. */
  boolean continues(PrimaryRecord other) {
    return reign.system() == other.reign().system() && reign.timeline() >= other.reign().timeline();
  }

  /**
   * Whether it has been promoted in the place of a seat's server.
   *
   * @param isPromoted whether it was a standby at the last look. One that has missed a promotion or
   *     an upgrade gets no timeline that shows that.
   * @param sitting the seat's host, if that runs
   */
  boolean succeeds(PrimaryRecord other, boolean isPromoted, @Nullable Primary sitting) {
    if (isPromoted) {
      return continues(other) || reign.system() != other.reign().system();
    }
    // A removal of Tidemark erases an adoption, on the standbys too.
    boolean isErased =
        !hasUsedSeat()
            && (sitting == null || !sitting.hasUsedSeat())
            && reign.timeline() > other.passedTimeline();
    return isLaterThan(other)
        && !wasUsed()
        && (reign.adoption() == other.reign().adoption() || isErased);
  }

  /** Whether an adoption was made to set it aside. */
  boolean isPassedBy(PrimaryRecord other) {
    return reign.adoption() < other.reign().adoption()
        && (wasUsed() || reign.timeline() <= other.passedTimeline());
  }

  private boolean hasUsedSeat() {
    return seat != null && seat.wasUsed();
  }

  /**
   * The primaries that neither a seat nor their timelines tell apart, or none. The seat's own host
   * is among them if only the other has the slot, since it may have been rebuilt from a backup.
   */
  static List<Host> twinsAmong(Map<Host, Primary> looks, @Nullable PrimaryRecord seat) {
    List<Map.Entry<Host, Primary>> latest =
        looks.entrySet().stream()
            .filter(look -> seat == null || look.getValue().reign.equals(seat.reign()))
            .filter(
                look ->
                    looks.values().stream()
                        .noneMatch(it -> it.reign.follows(look.getValue().reign)))
            .toList();
    boolean hasAnySlot = latest.stream().anyMatch(look -> look.getValue().hasSlot);
    boolean isUndecided =
        seat == null
            ? latest.stream()
                    .filter(look -> look.getValue().hasSlot == hasAnySlot)
                    .map(look -> look.getValue().server)
                    .distinct()
                    .count()
                > 1
            : hasAnySlot
                && latest.stream()
                    .filter(look -> look.getKey().toString().equals(seat.host()))
                    .anyMatch(look -> !look.getValue().hasSlot && !look.getValue().isUsedRun());
    return isUndecided ? latest.stream().map(Map.Entry::getKey).toList() : List.of();
  }
}
