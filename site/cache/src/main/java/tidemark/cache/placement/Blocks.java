package tidemark.cache.placement;

import java.util.Arrays;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.origin.Layout;
import tidemark.rows.SortedRun;

/** An index's blocks, from its {@link Layout}. A block's hash depends only on where it starts. */
public final class Blocks {
  private final int indexId;
  private final Layout layout;
  private final SortedRun<Long> starts = new SortedRun<>();

  public Blocks(Layout layout) {
    this.indexId = layout.indexId();
    this.layout = layout;
    add(new byte[0]);
    layout.splits().forEach(this::add);
  }

  private void add(byte[] start) {
    starts.insert(starts.size(), start, Keys.mix(Keys.hash(start, 0, start.length) + indexId));
  }

  public Layout layout() {
    return layout;
  }

  public int count() {
    return starts.size();
  }

  public int blockOf(byte[] key) {
    return starts.floor(key);
  }

  public long hash(int block) {
    return starts.value(block);
  }

  public KeyRange range(int block) {
    byte[] high = block + 1 < count() ? starts.key(block + 1) : KeyRange.all(indexId).high();
    return new KeyRange(indexId, starts.key(block), high);
  }

  /** The part of a range that lies in its first block, or in its last. */
  public KeyRange clip(KeyRange range, boolean toLast) {
    int block = blockOf(toLast ? range.high() : range.low());
    if (toLast && block > 0 && Arrays.equals(starts.key(block), range.high())) {
      block--;
    }
    KeyRange bounds = range(block);
    boolean startsBefore = Arrays.compareUnsigned(range.low(), bounds.low()) < 0;
    boolean endsAfter = Arrays.compareUnsigned(range.high(), bounds.high()) > 0;
    return new KeyRange(
        indexId,
        startsBefore ? bounds.low() : range.low(),
        endsAfter ? bounds.high() : range.high());
  }
}
