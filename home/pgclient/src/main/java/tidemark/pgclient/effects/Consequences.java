package tidemark.pgclient.effects;

import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that some {@link Code} can do, through whatever the catalog has it run. */
public final class Consequences {
  private static final int MAX_WRITTEN = 64;

  /** A routine, and a schema or a type by which it declares a variable. */
  public record Declared(long routine, String name) {}

  final Set<Effect> effects = EnumSet.noneOf(Effect.class);
  final Set<String> written = new HashSet<>();
  final Set<String> settings = new HashSet<>();
  final Set<String> localSettings = new HashSet<>();
  final Set<Declared> declared = new HashSet<>();

  public boolean has(Effect effect) {
    return effects.contains(effect);
  }

  /** Whether it may leave something that PostgreSQL cannot show, and no other connection has. */
  public boolean mayHideState() {
    return has(Effect.HIDES_STATE) || has(Effect.KEEPS_UNREAD_STATE);
  }

  /** The names of the tables whose rows it may change. Null stands for any. */
  public @Nullable Set<String> written() {
    return has(Effect.WRITES_ANYTHING) || written.size() > MAX_WRITTEN
        ? null
        : Collections.unmodifiableSet(written);
  }

  /** The custom settings that it may set beyond its transaction. */
  public Set<String> settings() {
    return Collections.unmodifiableSet(settings);
  }

  /** The custom settings that it may set for a while. */
  public Set<String> localSettings() {
    return Collections.unmodifiableSet(localSettings);
  }

  public Set<Declared> declared() {
    return Collections.unmodifiableSet(declared);
  }

  public void add(Consequences other) {
    declared.addAll(other.declared);
    effects.addAll(other.effects);
    written.addAll(other.written);
    settings.addAll(other.settings);
    localSettings.addAll(other.localSettings);
  }

  void addOwn(Code code) {
    effects.addAll(code.effects);
    settings.addAll(code.settings);
    localSettings.addAll(code.localSettings);
  }

  /** Takes it that anything has been done which PostgreSQL can be asked about. */
  public void widen(CatalogGraph graph, Code code) {
    effects.addAll(
        EnumSet.of(
            Effect.WRITES_ANYTHING,
            Effect.CHANGES_SETTINGS,
            Effect.HOLDS,
            Effect.LISTS_PREPARED,
            Effect.ADVANCES_SEQUENCES));
    settings.addAll(graph.customSettings());
    code.possibleSettings.stream().limit(CatalogGraph.MAX_SETTINGS).forEach(settings::add);
  }
}
