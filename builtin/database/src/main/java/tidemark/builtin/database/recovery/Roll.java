package tidemark.builtin.database.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import tidemark.store.raftfiles.ClusterIdentity;

/**
 * The answers to one roll call, and what follows from them.
 *
 * @param present by name, the caller included
 * @param absent why each of the others gave no answer, by name
 * @param gaps those that have been found between the caller and each of the others
 */
record Roll(
    String caller,
    SortedMap<String, Standing> present,
    SortedMap<String, String> absent,
    List<Gap> gaps) {

  /** The log of one replica lacks an entry that another has applied. */
  record Gap(String lacker, String holder) {}

  /** Why the caller cannot go on, in words for an operator; null if it can. */
  @Nullable String obstacle() {
    List<String> listed = own().listed();
    List<String> otherwiseListed = names(other -> !other.listed().equals(listed));
    if (!otherwiseListed.isEmpty()) {
      return "its --db lists %s, which differs from the list on %s. Give every replica the same list"
          .formatted(join(listed), join(otherwiseListed));
    }

    if (isDivided()) {
      return ("the replicas hold different databases (%s). Stop those that hold the wrong one, move"
              + " their data folders aside and start them again")
          .formatted(describeHoldings());
    }
    if (!absent.isEmpty()) {
      return absentees();
    }
    String fork = fork();
    return fork != null ? fork : lostDisks();
  }

  /**
   * The newest of all the logs has every committed entry, unless a majority has gone back and run
   * on. Raft would then have it overwrite those that it lacks.
   */
  private @Nullable String fork() {
    return gaps.stream()
        .filter(gap -> isNewest(gap.lacker))
        .map(
            gap ->
                ("%s and %s hold different commits, so one of them has run on an earlier copy of its"
                        + " folder. Keep the folders whose commits you want, move every other"
                        + " aside, and start all replicas again")
                    .formatted(gap.lacker, gap.holder))
        .findFirst()
        .orElse(null);
  }

  private boolean isNewest(String name) {
    TermIndex last = Objects.requireNonNull(present.get(name)).reach().last();
    return present.values().stream().allMatch(other -> other.reach().isCoveredBy(last));
  }

  /** Whether no leader has written anything yet. Then an empty replica has forgotten nothing. */
  boolean isNew() {
    return names(Standing::hasRun).isEmpty();
  }

  /** The first replica by name chooses the cluster's id, and the others take it over. */
  Optional<UUID> cluster() {
    return identities().map(ClusterIdentity::cluster).filter(Objects::nonNull).findAny();
  }

  String origin() {
    return identities().map(ClusterIdentity::origin).findAny().orElse(ClusterIdentity.EMPTY);
  }

  long aboveTs() {
    return present.values().stream().mapToLong(Standing::aboveTs).max().orElse(0);
  }

  /** The replicas that have not yet recorded the cluster's id. */
  List<String> unsettled() {
    return names(standing -> standing.identity().cluster() == null);
  }

  /**
   * A vote goes to a candidate that already has that term, and an entry that counts as committed is
   * on a second replica. So the others' reach bounds all that the caller may have forgotten.
   */
  RaftPosition othersReach() {
    return present.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(caller))
        .map(entry -> entry.getValue().reach())
        .reduce(RaftPosition.NOTHING, RaftPosition::max);
  }

  private boolean isDivided() {
    return identities().map(ClusterIdentity::origin).distinct().count() > 1
        || identities().map(ClusterIdentity::cluster).filter(Objects::nonNull).distinct().count()
            > 1
        || (!isNew() && !names(Roll::isFreshSeed).isEmpty());
  }

  /** It cannot be a founder of a cluster that has run, for founders record the id first. */
  private static boolean isFreshSeed(Standing standing) {
    return standing.holdsOnlySeed() && standing.identity().cluster() == null;
  }

  private String describeHoldings() {
    return String.join(
        "; ",
        present.entrySet().stream()
            .map(entry -> entry.getKey() + ": " + describe(entry.getValue()))
            .toList());
  }

  private static String describe(Standing standing) {
    ClusterIdentity identity = standing.identity();
    if (identity.cluster() != null) {
      return "cluster " + identity.cluster();
    }
    if (standing.isBlank()) {
      return "nothing";
    }
    return identity.isSeeded()
        ? "a restored, rebuilt or lone database, " + identity.origin()
        : "a database of " + identity.origin();
  }

  private String absentees() {
    String who =
        join(
            absent.entrySet().stream()
                .map(entry -> "%s (%s)".formatted(entry.getKey(), entry.getValue()))
                .toList());
    String advice =
        newest()
            .map(
                name ->
                    " If a replica is gone for good, see `tidemark rebuild --help`: of those that"
                        + " answer, %s has the newest data".formatted(name))
            .orElse(" A new cluster starts only when all of its replicas are up");
    return "it has no answer from %s, and so cannot tell whether its own disk is up to date.%s"
        .formatted(who, advice);
  }

  private @Nullable String lostDisks() {
    if (isNew()) {
      return origin().equals(ClusterIdentity.EMPTY) || newest().isPresent()
          ? null
          : "no replica holds the data that the cluster was to start from. Put that folder back";
    }
    List<String> lost = present.keySet().stream().filter(this::hasLostData).toList();
    return lost.size() <= present.size() / 2
        ? null
        : ("%s have lost their data or gone back to earlier copies, and may have been the only ones to hold the last commits. Put"
                + " their folders back, or accept that risk with `tidemark rebuild` on %s."
                + " In front of PostgreSQL, start them all on empty folders instead")
            .formatted(join(lost), newest().orElseThrow());
  }

  private boolean hasLostData(String name) {
    Standing standing = Objects.requireNonNull(present.get(name));
    long lastIndex = standing.reach().last().getIndex();
    return standing.isJoining()
        || standing.isBlank()
        || present.values().stream()
            .anyMatch(witness -> witness.seen().getOrDefault(name, 0L) > lastIndex);
  }

  private Optional<String> newest() {
    return present.entrySet().stream()
        .filter(entry -> entry.getValue().reach().hasEntries())
        .max(Comparator.comparing(entry -> entry.getValue().reach().last()))
        .map(Map.Entry::getKey);
  }

  private Standing own() {
    return Objects.requireNonNull(present.get(caller));
  }

  private Stream<ClusterIdentity> identities() {
    return present.values().stream().filter(each -> !each.isBlank()).map(Standing::identity);
  }

  private List<String> names(Predicate<Standing> test) {
    return present.entrySet().stream()
        .filter(entry -> test.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String join(List<String> words) {
    return String.join(", ", words);
  }
}
