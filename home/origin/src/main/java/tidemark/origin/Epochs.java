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
 */
public record Epochs(List<Epoch> list) {
  public static final Epochs NONE = new Epochs(List.of());

  /** The epoch of a node that has met none. */
  public static final UUID NO_EPOCH = new UUID(0, 0);

  /** A cache's disk that has missed more tenures than this is emptied. */
  private static final int MAX_KEPT = 256;

  /** It has the timestamps above {@code afterTs}, up to where the next one starts. */
  public record Epoch(UUID id, long afterTs) {}

  public static Epochs startingWith(UUID id) {
    return NONE.then(id, 0);
  }

  public Epochs then(UUID id, long afterTs) {
    List<Epoch> longer = new ArrayList<>(list);
    longer.add(new Epoch(id, afterTs));
    return new Epochs(List.copyOf(longer)).last(MAX_KEPT);
  }

  public UUID current() {
    return list.isEmpty() ? NO_EPOCH : list.getLast().id;
  }

  public Epochs last(int count) {
    return list.size() <= count ? this : new Epochs(list.subList(list.size() - count, list.size()));
  }

  /** Whether a timestamp of an epoch is a point of this log. It errs towards no. */
  public boolean has(UUID epoch, long ts) {
    int at = indexOf(epoch);
    return at >= 0 && (at == list.size() - 1 || ts <= list.get(at + 1).afterTs);
  }

  /** These, and those that follow the current one in a later list, which must have it. */
  public Epochs continuedBy(Epochs later) {
    int at = later.indexOf(current());
    if (at + 1 >= list.size()) {
      return later.last(MAX_KEPT);
    }
    Epochs all = this;
    for (Epoch next : later.list.subList(at + 1, later.list.size())) {
      all = all.then(next.id, next.afterTs);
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
  }

  public static Epochs readFrom(ByteReader in) {
    return new Epochs(in.list(from -> new Epoch(from.uuid(), from.varLong())));
  }
}
