package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.RowBasis.Field;
import tidemark.postgres.catalog.RowBasis.Heap;
import tidemark.postgres.stream.ColumnLayout;

/**
 * Where the columns of a streamed layout go in the stored rows.
 *
 * <p>The stream gives a column's name and type, but not its number, and a layout may date from any
 * moment between two readings of the catalog. Names can be swapped and used again, so it is not
 * guessed by them. It tries every set of columns that the table can have had meanwhile, and places
 * a column only if all that fit agree.
 *
 * @param slots for each streamed column its slot, or a negative number if it is to be skipped
 * @param isExact false if a skipped one may be a column that the table still has
 */
@SuppressWarnings("ArrayRecordComponent")
record StreamedColumns(int[] slots, boolean isExact) {
  private static final int GONE = -1;
  private static final int UNSEEN = -2;
  private static final int UNCLEAR = -3;

  /** A column that the table had at some time, as it was at the start and at the end. */
  private record Candidate(@Nullable Field old, @Nullable Field now) {
    /** Only a column that nothing has touched is sure to have had its name throughout. */
    boolean mayBeCalled(String name) {
      return now == null || !now.equals(old) || now.name().equals(name);
    }

    int slotIfOfType(long type) {
      if (now == null) {
        return GONE;
      }
      return now.type() == type || (old != null && old.type() == type) ? now.slot() : UNCLEAR;
    }
  }

  /** Null if the layout does not show which row a change is to. */
  static @Nullable StreamedColumns of(
      ColumnLayout layout, Heap before, Heap after, List<Integer> key) {
    int[] slots = place(layout, candidates(before, after));
    List<Integer> placed = Arrays.stream(slots).boxed().toList();
    Set<Integer> identity = key.stream().map(placed::indexOf).collect(Collectors.toSet());
    boolean isExact = !placed.contains(UNCLEAR);
    boolean isIdentified;
    if (layout.identity() != null) {
      isIdentified = layout.identity().equals(identity);
    } else if (before.keyIndexes().isEmpty()) {
      isIdentified = isExact;
    } else {
      // Nothing else would show that its key was dropped for a while, and rows shared one.
      isIdentified =
          !identity.contains(-1) && !Collections.disjoint(before.keyIndexes(), after.keyIndexes());
    }
    return isIdentified && !placed.contains(UNSEEN) ? new StreamedColumns(slots, isExact) : null;
  }

  private static List<Candidate> candidates(Heap before, Heap after) {
    List<Candidate> candidates = new ArrayList<>();
    for (int number = 1; number <= after.width(); number++) {
      Field old = before.field(number);
      Field now = after.field(number);
      if (now == null ? old != null || number > before.width() : !now.isUnstreamed()) {
        candidates.add(new Candidate(old, now));
      }
    }
    return candidates;
  }

  private static int[] place(ColumnLayout layout, List<Candidate> candidates) {
    int count = layout.types().size();
    int last = candidates.size();
    boolean hasChoice = candidates.stream().anyMatch(each -> each.old == null || each.now == null);
    // Whether the candidates from c on can be the columns from i on, with or without c itself.
    boolean[][] fitsWith = new boolean[last + 1][count + 1];
    boolean[][] fitsWithout = new boolean[last + 1][count + 1];
    fitsWithout[last][count] = true;
    for (int c = last - 1; c >= 0; c--) {
      Candidate candidate = candidates.get(c);
      for (int i = 0; i <= count; i++) {
        fitsWith[c][i] =
            i < count
                && (!hasChoice || candidate.mayBeCalled(layout.names().get(i)))
                && (fitsWith[c + 1][i + 1] || fitsWithout[c + 1][i + 1]);
        // One that is gone may have gone already. If one is yet to be added, so are all after it.
        fitsWithout[c][i] =
            candidate.now == null
                ? fitsWith[c + 1][i] || fitsWithout[c + 1][i]
                : candidate.old == null && i == count;
      }
    }
    int[] slots = new int[count];
    Arrays.fill(slots, UNSEEN);
    boolean[][] isReached = new boolean[last + 1][count + 1];
    isReached[0][0] = true;
    for (int c = 0; c < last; c++) {
      for (int i = 0; i < count; i++) {
        isReached[c + 1][i] |= isReached[c][i] && fitsWithout[c][i];
        if (isReached[c][i] && fitsWith[c][i]) {
          isReached[c + 1][i + 1] = true;
          int slot = candidates.get(c).slotIfOfType(layout.types().get(i));
          slots[i] = slots[i] == UNSEEN || slots[i] == slot ? slot : UNCLEAR;
        }
      }
    }
    return slots;
  }
}
