package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The overwrites that a transaction would commit, and that may yet prove to undo something. */
final class Ledger {
  private static final int MAX_ENTRIES = 4_096;

  /**
   * @param loadsBefore how many loads the session had made when the write was sent
   */
  record Entry(Overwrite overwrite, long loadsBefore) {}

  private record Savepoint(String name, int entriesBefore) {}

  private final List<Entry> entries = new ArrayList<>(0);
  private final List<Savepoint> savepoints = new ArrayList<>(0);

  /** Set once it has had no room. It stands for all that is missing, and no rollback undoes it. */
  private @Nullable Entry overflow;

  Ledger copy() {
    Ledger copy = new Ledger();
    copy.entries.addAll(entries);
    copy.savepoints.addAll(savepoints);
    copy.overflow = overflow;
    return copy;
  }

  void clear() {
    entries.clear();
    savepoints.clear();
    overflow = null;
  }

  boolean isEmpty() {
    return entries.isEmpty() && overflow == null;
  }

  boolean hasOverflowed() {
    return overflow != null;
  }

  Stream<Entry> entries() {
    return Stream.concat(entries.stream(), Stream.ofNullable(overflow));
  }

  /** Takes a statement that has succeeded, and that does not end the transaction. */
  void take(Act act, long loadsBefore) {
    switch (act) {
      case Act.Write write -> write.overwrites().forEach(each -> add(new Entry(each, loadsBefore)));
      case Act.Plain.ANYTHING -> {
        // It may have made or released savepoints too.
        overflow = new Entry(Overwrite.ANYTHING, loadsBefore);
      }
      case Act.Savepoint(String name) -> {
        if (savepoints.size() == MAX_ENTRIES) {
          overflow = new Entry(Overwrite.ANYTHING, loadsBefore);
          savepoints.removeFirst();
        }
        savepoints.add(new Savepoint(name, entries.size()));
      }
      case Act.Release(String name) -> cut(savepoints, Math.max(0, indexOf(name)));
      case Act.RollBackTo(String name) -> {
        // One that it does not know is older than the transaction's first load.
        int index = indexOf(name);
        cut(entries, index < 0 ? 0 : savepoints.get(index).entriesBefore);
        cut(savepoints, index + 1);
      }
      case Act.Plain _, Act.Harmless _ -> {}
    }
  }

  private void add(Entry entry) {
    if (entries.size() < MAX_ENTRIES) {
      entries.add(entry);
    } else {
      overflow = new Entry(Overwrite.ANYTHING, entry.loadsBefore);
    }
  }

  private int indexOf(String savepoint) {
    int index = savepoints.size() - 1;
    while (index >= 0 && !savepoints.get(index).name.equals(savepoint)) {
      index--;
    }
    return index;
  }

  private static void cut(List<?> list, int size) {
    list.subList(size, list.size()).clear();
  }
}
