package tidemark.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.CommitLog;
import tidemark.origin.History;
import tidemark.origin.LogMark;

/**
 * What a node has lately learnt of one log's batches: where they end, and the log's checksum there.
 *
 * <p>After two logs have parted, no batch of one ends where a batch of the other does with the same
 * checksum. So whatever two of their links say about one timestamp clashes. Each piece of the log
 * comes with the links of its batches and of the one before, and so overlaps the piece that it
 * continues. Rows and results come with the links of their timestamps. See
 * journal/a-chain-of-marks.md.
 */
public final class Chain {
  /** At 1,000 batches a second, this is twice as long as a proof lasts. */
  private static final int MAX_LINKS = 4_096;

  /** A batch ends at {@code ts}, and none ends between {@code afterTs} and that. */
  public record Link(long afterTs, long ts, long checksum) {}

  private final TreeMap<Long, Link> byEnd = new TreeMap<>();

  /** The links go in the order in which they came, since an old one may be the latest news. */
  private final ArrayDeque<Long> arrivals = new ArrayDeque<>();

  /** That of a replica's own log. Make it before any other listener that needs it. */
  public static Chain following(CommitLog log) {
    Chain chain = new Chain();
    log.follow(
        frame -> {
          History history = log.history();
          chain.forgetAfter(frame.afterTs());
          if (history != null && frame.closedTs() > frame.afterTs()) {
            LogMark mark = history.epochs().mark();
            if (mark.ts() == frame.closedTs()) {
              chain.add(new Link(frame.afterTs(), mark.ts(), mark.checksum()));
            }
          }
        });
    log.atEachBreak(() -> chain.forgetAfter(0));
    return chain;
  }

  /** Gives a known link that cannot be of the same log as this one, or null. */
  public @Nullable Link clashWith(Link link) {
    Map.Entry<Long, Link> next = byEnd.higherEntry(link.afterTs);
    if (next == null) {
      return null;
    }
    Link known = next.getValue();
    boolean clashes =
        known.ts == link.ts
            ? known.checksum != link.checksum
            : known.ts < link.ts || known.afterTs < link.ts;
    return clashes ? known : null;
  }

  public void add(Link link) {
    if (byEnd.putIfAbsent(link.ts, link) == null) {
      arrivals.add(link.ts);
      if (arrivals.size() > MAX_LINKS) {
        byEnd.remove(arrivals.remove());
      }
    }
  }

  public boolean has(LogMark mark) {
    Link known = byEnd.get(mark.ts());
    return known != null && known.checksum == mark.checksum();
  }

  public void forgetAfter(long ts) {
    if (byEnd.higherKey(ts) != null) {
      byEnd.tailMap(ts, false).clear();
      arrivals.removeIf(each -> each > ts);
    }
  }

  /** Those that go with a piece of the log, as far as they are still known. */
  public List<Link> linksOf(long afterTs, long closedTs) {
    List<Link> links = new ArrayList<>();
    for (Link link : byEnd.tailMap(afterTs, true).values()) {
      if (link.afterTs >= closedTs) {
        break;
      }
      links.add(link);
    }
    return links;
  }

  /** Those that go with rows or a result, in order and as far as they are still known. */
  public List<Link> linksAt(LongStream timestamps) {
    return timestamps.sorted().mapToObj(this::at).filter(Objects::nonNull).distinct().toList();
  }

  private @Nullable Link at(long ts) {
    Map.Entry<Long, Link> next = byEnd.ceilingEntry(ts);
    return next == null || next.getValue().afterTs >= ts ? null : next.getValue();
  }

  /** The links are written by their distances, the first one's from a timestamp not above it. */
  public static void write(List<Link> links, long baseTs, ByteWriter out) {
    out.varLong(links.size());
    long lastTs = baseTs;
    for (Link link : links) {
      out.varLong(link.ts - lastTs).varLong(link.ts - link.afterTs).int64(link.checksum);
      lastTs = link.ts;
    }
  }

  public static List<Link> read(long baseTs, ByteReader in) {
    long[] lastTs = {baseTs};
    return in.list(
        from -> {
          long ts = lastTs[0] += from.varLong();
          return new Link(ts - from.varLong(), ts, from.int64());
        });
  }
}
