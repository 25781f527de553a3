package tidemark.log;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What a stretch of PostgreSQL's stream has changed, told ahead of its seal. Each record has its
 * own commit's timestamp. No commit in it has changed PostgreSQL's catalog. Its commits may not be
 * visible yet, so it can only show that a result is unchanged. See journal/early-changes.md.
 *
 * @param catalogVersion that of the catalog whose indexes the records name
 * @param commits those of the stretch that changed any row
 */
public record EarlyFrame(long catalogVersion, Frame frame, List<Commit> commits) {
  /** Where a transaction of PostgreSQL's has committed. */
  public record Commit(int xid, long ts) {}

  /** Takes the frames of a mirror's stream. Any thread may call it. */
  public interface Outlet {
    Outlet NONE =
        new Outlet() {
          @Override
          public boolean isWanted() {
            return false;
          }

          @Override
          public void accept(EarlyFrame frame) {}
        };

    boolean isWanted();

    /** It never blocks. A frame need not continue the last one. */
    void accept(EarlyFrame frame);
  }

  /** One frame for several, each of which {@linkplain #continues continues} the one before. */
  public static EarlyFrame join(List<EarlyFrame> frames) {
    return frames.size() == 1
        ? frames.getFirst()
        : new EarlyFrame(
            frames.getFirst().catalogVersion,
            Frame.join(frames.stream().map(EarlyFrame::frame).toList()),
            frames.stream().flatMap(each -> each.commits.stream()).toList());
  }

  public boolean continues(EarlyFrame earlier) {
    return catalogVersion == earlier.catalogVersion && frame.afterTs() == earlier.frame.closedTs();
  }

  public void writeTo(ByteWriter out) {
    frame.writeTo(out.varLong(catalogVersion));
    out.list(commits, (each, to) -> to.int64(each.xid).varLong(each.ts - frame.afterTs()));
  }

  public static EarlyFrame readFrom(ByteReader in) {
    long catalogVersion = in.varLong();
    Frame frame = Frame.readFrom(in);
    return new EarlyFrame(
        catalogVersion,
        frame,
        in.list(from -> new Commit((int) from.int64(), frame.afterTs() + from.varLong())));
  }
}
