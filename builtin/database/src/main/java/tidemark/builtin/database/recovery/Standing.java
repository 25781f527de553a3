package tidemark.builtin.database.recovery;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.store.files.Backups;
import tidemark.store.raftfiles.ClusterIdentity;
import tidemark.store.state.Milestone;

/**
 * What a replica tells the others about itself.
 *
 * @param listed the names of the replicas that it was started with, sorted
 * @param isJoining whether it began with an empty disk, and has not caught up since
 * @param promised the most that it can have voted for or acknowledged before it started; null until
 *     it knows
 * @param aboveTs above which its restore asked the new history to start; 0 if there was none
 * @param seen its {@link Sightings}
 */
record Standing(
    ClusterIdentity identity,
    List<String> listed,
    boolean isJoining,
    RaftPosition reach,
    @Nullable RaftPosition promised,
    long aboveTs,
    long appliedIndex,
    Map<String, Long> seen,
    Milestone milestone,
    boolean isServing) {

  /** Whether it holds nothing, and belongs to no cluster. */
  boolean isBlank() {
    return identity.cluster() == null && !reach.hasEntries();
  }

  boolean holdsOnlySeed() {
    return identity.isSeeded() && reach.last().equals(Backups.RESTORED);
  }

  /** Whether a leader has written to its log. */
  boolean hasRun() {
    return reach.hasEntries() && !holdsOnlySeed();
  }

  void writeTo(ByteWriter out) {
    identity.writeTo(out);
    out.list(listed, (name, to) -> to.string(name)).bool(isJoining);
    reach.writeTo(out);
    out.bool(promised != null);
    if (promised != null) {
      promised.writeTo(out);
    }

    out.int64(aboveTs).int64(appliedIndex);
    out.list(
        List.copyOf(seen.entrySet()),
        (each, to) -> to.string(each.getKey()).int64(each.getValue()));
    milestone.writeTo(out).bool(isServing);
  }

  static Standing readFrom(ByteReader in) {
    return new Standing(
        ClusterIdentity.readFrom(in),
        in.list(ByteReader::string),
        in.bool(),
        RaftPosition.readFrom(in),
        in.bool() ? RaftPosition.readFrom(in) : null,
        in.int64(),
        in.int64(),
        in.list(from -> Map.entry(from.string(), from.int64())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        Milestone.readFrom(in),
        in.bool());
  }
}
