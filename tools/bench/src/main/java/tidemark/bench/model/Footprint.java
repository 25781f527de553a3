package tidemark.bench.model;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** The cells and owners that a read looks at, or that a write changes. */
final class Footprint implements Changes {
  private static final int AREA_BITS = 4;

  final Set<Integer> cells = new HashSet<>();
  final Set<Long> owners = new HashSet<>();

  @Override
  public void update(int cell, long initial, LongUnaryOperator change) {
    cells.add(cell);
  }

  @Override
  public void insert(long owner, Object... row) {
    owners.add(owner);
  }

  /** Footprints that meet have one of these in common. */
  Set<Long> areas() {
    Set<Long> areas = new HashSet<>(owners);
    cells.forEach(cell -> areas.add(~(long) (cell >> AREA_BITS)));
    return areas;
  }

  boolean meets(Footprint other) {
    return meet(cells, other.cells) || meet(owners, other.owners);
  }

  private static <T> boolean meet(Set<T> some, Set<T> others) {
    if (some.size() > others.size()) {
      return meet(others, some);
    }
    for (T each : some) {
      if (others.contains(each)) {
        return true;
      }
    }
    return false;
  }
}
