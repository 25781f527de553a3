package tidemark.postgres.seal;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.stream.Anchor;

/**
 * Where following resumes.
 *
 * @param anchor the last commit that was sealed; null if no slot has been followed up to here
 * @param withheld the first indexes of tables that are sound, although no name leads to them
 * @param heavy the first indexes of tables whose next changes were taking much of a leader's heap.
 *     No seal has followed, so they may be what ended it.
 */
public record ResumePoint(
    long walOffset, @Nullable Anchor anchor, List<Integer> withheld, List<Integer> heavy) {
  public ResumePoint(long walOffset, @Nullable Anchor anchor) {
    this(walOffset, anchor, List.of(), List.of());
  }

  public ResumePoint withHeavy(int primaryIndexId) {
    List<Integer> all =
        Stream.concat(heavy.stream(), Stream.of(primaryIndexId)).distinct().toList();
    return new ResumePoint(walOffset, anchor, withheld, all);
  }

  /** Whether the slot could still deliver the anchor, on a server whose WAL has that length. */
  public boolean isWithinReach(Slot.@Nullable State slot, long serverPosition) {
    return anchor != null
        && slot != null
        && slot.isUsable()
        && slot.confirmedPosition() <= anchor.position()
        && serverPosition > anchor.position();
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().varLong(walOffset);
    if (anchor != null) {
      out.int64(anchor.position()).int64(anchor.xid()).int64(anchor.micros());
      out.list(withheld, (id, to) -> to.varLong(id));
      if (!heavy.isEmpty()) {
        out.list(heavy, (id, to) -> to.varLong(id));
      }
    }
    return out.toBytes();
  }

  public static ResumePoint decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new ResumePoint(
        bytes.length == 0 ? 0 : in.varLong(),
        in.remaining() == 0 ? null : new Anchor(in.int64(), (int) in.int64(), in.int64()),
        in.remaining() == 0 ? List.of() : in.list(ByteReader::varInt),
        in.remaining() == 0 ? List.of() : in.list(ByteReader::varInt));
  }
}
