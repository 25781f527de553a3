package tidemark.rows;

import org.jspecify.annotations.Nullable;
import tidemark.log.KeyChange;
import tidemark.log.RowPatch;

/**
 * Makes the new row of a change that came as a patch. One update's keys come one after another with
 * the same patch, so a row that was made at one of them serves the rest, even where it moves.
 */
final class PatchedRows {
  private @Nullable RowPatch lastPatch;
  private byte[] lastRow = KeyChange.UNKNOWN;

  /** What the change's key holds afterwards, given the page that holds the key. */
  @SuppressWarnings("ReferenceEquality") // Two rows' updates may have equal patches.
  byte[] rowAfter(KeyChange change, Page page) {
    RowPatch patch = change.patch();
    if (patch == null) {
      return change.after();
    }
    if (patch != lastPatch || KeyChange.isUnknown(lastRow)) {
      lastPatch = patch;
      lastRow = patch.apply(page.rowAt(change.key()));
    }
    return KeyChange.isAbsent(change.after()) ? KeyChange.ABSENT : lastRow;
  }
}
