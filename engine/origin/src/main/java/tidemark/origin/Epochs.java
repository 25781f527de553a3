package tidemark.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The latest stretches of a log, oldest first. Each leader's tenure starts one, with a random id.
 *
 * <p>A database that starts on an earlier copy of its disk keeps its history's id and may use its
 * timestamps again, but it cannot go on in an earlier epoch. So an epoch and a timestamp together
 * name one point of one log, and all that led up to it.
 *
 * @param mark the furthest point that is known, which no resumed leader can reach either
 */
public record Epochs(List<Epoch> list, LogMark mark) {
  public static final Epochs NONE = new Epochs(List.of());

  /** The epoch of a node that has met none. */
  public static final UUID NO_EPOCH = new UUID(0, 0);

  /** A cache's disk that has missed more tenures than this is emptied. */
  private static final int MAX_KEPT = 256;

  /**
   * It has the timestamps above {@code afterTs}, up to where the next one starts.
   *
   * @param skippedThroughTs it gave out none of them up to here, since that time had passed when it
   *     began
   */
  public record Epoch(UUID id, long afterTs, long skippedThroughTs) {}

  public Epochs(List<Epoch> list) {
    this(list, LogMark.NONE);
  }

  public Epochs reaching(LogMark newest) {
    return new Epochs(list, newest);
  }

  public static Epochs startingWith(UUID id) {
    return NONE.then(id, 0);
  }

  public Epochs then(UUID id, long afterTs) {
    return then(new Epoch(id, afterTs, afterTs));
  }

  public Epochs then(Epoch next) {
    List<Epoch> longer = new ArrayList<>(list);
    longer.add(next);
    return new Epochs(List.copyOf(longer), mark).last(MAX_KEPT);
  }

  public UUID current() {
    return list.isEmpty() ? NO_EPOCH : list.getLast().id;
  }

  public Epochs last(int count) {
    return list.size() <= count
        ? this
        : new Epochs(list.subList(list.size() - count, list.size()), mark);
  }

  /** Whether a timestamp of an epoch is a point of this log. It errs towards no. */
  public boolean has(UUID epoch, long ts) {
    int at = indexOf(epoch);
    return at >= 0 && (at == list.size() - 1 || ts <= list.get(at + 1).afterTs);
  }

  /** The epoch that a timestamp is of, or {@link #NO_EPOCH} if that is too old to be known. */
  public UUID idAt(long ts) {
    return list.reversed().stream()
        .filter(epoch -> ts > epoch.afterTs)
        .map(Epoch::id)
        .findFirst()
        .orElse(NO_EPOCH);
  }

  /** Whether the log leapt over a timestamp. Only commits that it has lost can have had that. */
  public boolean skips(long ts) {
    if (list.isEmpty() || ts <= list.getFirst().afterTs) {
      return false;
    }
    int at = list.size() - 1;
    while (ts <= list.get(at).afterTs) {
      at--;
    }
    return ts <= list.get(at).skippedThroughTs;
  }

  /** Whether a point is surely none of this log's, and not just too old to tell. */
  public boolean lacks(UUID epoch, long ts) {
    return !has(epoch, ts) && ts > list.getFirst().afterTs;
  }

  /** These, and those that follow the current one in a later list, which must have it. */
  public Epochs continuedBy(Epochs later) {
    int at = later.indexOf(current());
    if (at + 1 >= list.size()) {
      return later.last(MAX_KEPT);
    }
    Epochs all = this;
    for (Epoch next : later.list.subList(at + 1, later.list.size())) {
      all = all.then(next);
    }
    return all;
  }

  private int indexOf(UUID epoch) {
    int at = list.size() - 1;
    while (at >= 0 && !list.get(at).id.equals(epoch)) {
      at--;
    }
    return at;
  }

  public void writeTo(ByteWriter out) {
    out.list(list, (epoch, to) -> to.uuid(epoch.id).varLong(epoch.afterTs));
    list.forEach(epoch -> out.varLong(epoch.skippedThroughTs - epoch.afterTs));
    int at = indexOf(mark.epoch());
    out.varLong(at + 1L);
    if (at >= 0) {
      out.varLong(mark.ts()).int64(mark.checksum());
    }
  }

  /** What was skipped and the mark come last, since a folder may have stored its epochs without. */
  public static Epochs readFrom(ByteReader in) {
    List<Epoch> list = new ArrayList<>();
    for (Epoch bare : in.list(from -> new Epoch(from.uuid(), from.varLong(), 0))) {
      long skipped = in.remaining() == 0 ? 0 : in.varLong();
      list.add(new Epoch(bare.id, bare.afterTs, bare.afterTs + skipped));
    }
    int place = in.remaining() == 0 ? 0 : in.varInt();
    if (place > list.size()) {
      throw ByteReader.malformed();
    }
    return new Epochs(
        List.copyOf(list),
        place == 0 ? LogMark.NONE : new LogMark(list.get(place - 1).id, in.varLong(), in.int64()));
  }
}
