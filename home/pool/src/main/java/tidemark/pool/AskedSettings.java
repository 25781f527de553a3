package tidemark.pool;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The custom settings that each role's clients have lately read without having set them. They are
 * read back after unread code, so that a session which has changed connections may still read them.
 */
final class AskedSettings {
  private static final int MAX_ROLES = 1_000;
  private static final int MAX_NAMES = 64;
  private static final int MAX_NAME_CHARS = 128;

  private final SequencedMap<String, SequencedSet<String>> byRole =
      new LinkedHashMap<>(16, 0.75f, true);

  void add(String role, String name) {
    if (name.length() > MAX_NAME_CHARS) {
      return;
    }
    SequencedSet<String> names = byRole.computeIfAbsent(role, _ -> new LinkedHashSet<>());
    names.addLast(name);
    if (names.size() > MAX_NAMES) {
      names.removeFirst();
    }
    if (byRole.size() > MAX_ROLES) {
      byRole.pollFirstEntry();
    }
  }

  Set<String> of(String role) {
    Set<String> names = byRole.get(role);
    return names == null ? Set.of() : Set.copyOf(names);
  }

  void forget(String role) {
    byRole.remove(role);
  }
}
