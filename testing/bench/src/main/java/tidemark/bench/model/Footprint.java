package tidemark.bench.model;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** The cells and owners that a read looks at, or that a write changes. */
final class Footprint implements Changes {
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
