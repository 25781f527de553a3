package tidemark.frontend.routing.overwrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.sql.catalog.Reaction;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexemes;

/**
 * Finds the {@link Overwrite}s of the triggers and cascades that one statement sets off, and of
 * those that they set off in turn. A routine is taken to run all of its statements. It errs wide.
 */
final class Aftermath {
  /** It bounds what one statement asks of the event loop. */
  private static final int MAX_CHANGES = 2_000;

  private final List<Overwrite> found = new ArrayList<>(0);
  private final ArrayDeque<Change> rest = new ArrayDeque<>(2);
  private final Set<Change> followed = new HashSet<>(2);
  private final Map<String, List<Program>> called = new HashMap<>(0);
  private final ArrayDeque<Program> unread = new ArrayDeque<>(0);
  private final Targets targets;
  private final Set<String> setColumns;

  private Aftermath(Targets targets, Set<String> setColumns) {
    this.targets = targets;
    this.setColumns = setColumns;
  }

  /**
   * @param programs those that the statement writes out
   * @param setColumns as {@link Mutations} has them
   */
  static List<Overwrite> of(
      List<Change> changes, List<Program> programs, Targets targets, Set<String> setColumns) {
    Aftermath aftermath = new Aftermath(targets, setColumns);
    aftermath.rest.addAll(changes);
    aftermath.unread.addAll(programs);
    return aftermath.walk();
  }

  private List<Overwrite> walk() {
    while (!rest.isEmpty() || !unread.isEmpty()) {
      if (followed.size() > MAX_CHANGES) {
        return List.of(Overwrite.ANYTHING);
      } else if (rest.isEmpty()) {
        read(unread.remove());
      } else if (followed.add(rest.element())) {
        follow(rest.remove());
      } else {
        rest.remove();
      }
    }
    return found;
  }

  private void follow(Change change) {
    Set<String> columns = new HashSet<>(change.columns());
    reactions(change.relation(), Reaction.Call.class)
        .filter(call -> isSetOff(call.events(), call.columns(), change, change.columns()))
        .forEach(
            call -> {
              List<Program> programs = call(call.routine());
              if ((call.events() & Reaction.BEFORE) != 0) {
                programs.forEach(trigger -> columns.addAll(reassign(change, trigger)));
              }
            });
    reactions(change.relation(), Reaction.Cascade.class)
        .filter(key -> isSetOff(key.event(), key.referenced(), change, columns))
        .forEach(key -> cascade(change, key));
  }

  private <T extends Reaction> Stream<T> reactions(String name, Class<T> kind) {
    return Layout.definitionsOf(targets).reactionsOf(name, kind);
  }

  private boolean isSetOff(int events, List<String> watched, Change change, Set<String> set) {
    return change.is(events & ~Reaction.UPDATE)
        || (change.is(events)
            && (watched.isEmpty()
                || change.columns().isEmpty()
                || !Collections.disjoint(watched, set)
                || Layout.named(change.relation(), targets).stream()
                    .flatMap(table -> table.columns().values().stream())
                    .anyMatch(column -> column.isGenerated() && watched.contains(column.name()))));
  }

  private List<Program> call(String routine) {
    List<Program> programs = called.get(routine);
    if (programs == null) {
      programs =
          reactions(routine, Reaction.Body.class).map(body -> new Program(body.source())).toList();
      called.put(routine, programs);
      unread.addAll(programs);
      if (programs.isEmpty()) {
        found.add(Overwrite.ANYTHING);
      }
    }
    return programs;
  }

  private void read(Program program) {
    if (!program.isReadable()) {
      found.add(Overwrite.ANYTHING);
      return;
    }
    for (Lexemes statement : program.statements()) {
      Mutations mutations = Mutations.in(statement, targets, Operands.none(), setColumns);
      found.addAll(mutations.overwrites);
      rest.addAll(mutations.changes);
      Program.writersIn(statement, targets).forEach(this::call);
    }
  }

  /** Takes what a trigger assigns to the row that set it off, and gives those columns. */
  private Set<String> reassign(Change change, Program trigger) {
    Set<String> assigned = new HashSet<>();
    for (Layout table : Layout.named(change.relation(), targets)) {
      Assignments set = Assignments.ofTrigger(trigger.assignmentsToRow(), table);
      assigned.addAll(set.all);
      if (change.is(Reaction.UPDATE) && set.mayOverwrite()) {
        found.add(
            new Overwrite(
                Overwrite.Kind.UPDATE, table.name(), change.rows(), set.overwritten, set.values));
      }
      if (change.is(Reaction.INSERT) && table.isIdentifiedByAny(set.mayRepeat)) {
        found.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, table.name(), Map.of()));
      }
      // An upsert then meets another row than its words say.
      if (change.is(Reaction.INSERT)
          && change.is(Reaction.UPDATE)
          && !Collections.disjoint(change.rows().keySet(), set.mayRepeat)) {
        found.add(Overwrite.wholeRows(Overwrite.Kind.REPLACE, table.name(), Map.of()));
      }
    }
    if (change.is(Reaction.UPDATE)) {
      setColumns.addAll(assigned);
    }
    return assigned;
  }

  private void cascade(Change change, Reaction.Cascade key) {
    Set<String> columns = key.deletes() ? Set.of() : Set.copyOf(key.referring());
    int event = key.deletes() ? Reaction.DELETE : Reaction.UPDATE;
    List<Layout> children = Layout.named(key.table(), targets);
    Stream<Map<String, Set<Object>>> selections =
        children.isEmpty()
            ? Stream.of(Map.of())
            : children.stream().map(child -> referringRows(change, key, child)).distinct();
    selections.forEach(
        rows -> {
          Overwrite.Kind kind = key.deletes() ? Overwrite.Kind.REPLACE : Overwrite.Kind.UPDATE;
          found.add(new Overwrite(kind, key.table(), rows, columns, Map.of()));
          rest.add(new Change(key.table(), event, columns, rows));
        });
    setColumns.addAll(columns);
  }

  private Map<String, Set<Object>> referringRows(
      Change change, Reaction.Cascade key, Layout child) {
    Map<String, Set<Object>> rows = new HashMap<>();
    for (int i = 0; i < key.referring().size(); i++) {
      Layout.Field column = child.columns().get(key.referring().get(i));
      Set<Object> values = change.rows().get(key.referenced().get(i));
      // A date may refer to a timestamp, whose values are others.
      if (column != null
          && values != null
          && column.isComparable()
          && !column.type().isTemporal()) {
        rows.put(column.name(), values);
      }
    }
    rows.keySet().removeAll(setColumns);
    return rows;
  }
}
