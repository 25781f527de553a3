package tidemark.sql.catalog;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The objects that only one of two long lists has. It goes by identity, so it errs towards more,
 * and is quick if the two begin and end alike.
 */
public record ListChange<T>(List<T> gone, List<T> added) {
  @SuppressWarnings("ReferenceEquality")
  public static <T> ListChange<T> between(List<T> before, List<T> after) {
    int start = 0;
    int beforeEnd = before.size();
    int afterEnd = after.size();
    while (start < beforeEnd && start < afterEnd && before.get(start) == after.get(start)) {
      start++;
    }
    while (start < beforeEnd
        && start < afterEnd
        && before.get(beforeEnd - 1) == after.get(afterEnd - 1)) {
      beforeEnd--;
      afterEnd--;
    }
    List<T> old = before.subList(start, beforeEnd);
    List<T> now = after.subList(start, afterEnd);
    return new ListChange<>(without(old, now), without(now, old));
  }

  /** The first list, less the very objects that the second has. */
  static <T> List<T> without(List<T> all, List<T> unwanted) {
    if (unwanted.isEmpty()) {
      return all;
    }
    Set<T> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    objects.addAll(unwanted);
    return all.stream().filter(each -> !objects.contains(each)).toList();
  }
}
