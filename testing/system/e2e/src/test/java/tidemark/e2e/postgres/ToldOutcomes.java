package tidemark.e2e.postgres;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.e2e.postgres.Pipelines.Group;
import tidemark.e2e.postgres.Pipelines.Kind;
import tidemark.e2e.postgres.Pipelines.Statement;
import tidemark.passthrough.wire.FramedMessage;

/** What one session has been told of each of its writes, and so what it may find of them. */
final class ToldOutcomes {
  private static final String UNKNOWN = "08007";

  /** Those of the faults, and those that PostgreSQL gives to these statements. */
  private static final String EXPECTED_ERRORS =
      "0800[67]|53000|57014|57P01|72000|22012|25001|25P0[12]|3B001|42703";

  private final List<String> story = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private final Deque<Group> unanswered = new ArrayDeque<>();

  private final Set<Integer> committed = new HashSet<>();
  private final Set<Integer> inDoubt = new HashSet<>();

  /** The marks that may have been in effect for each write that was answered. */
  private final Map<Integer, Set<Integer>> marksOfWrites = new HashMap<>();

  /** There is more than one after a commit in doubt. */
  private Set<Integer> committedMarks = Set.of(0);

  /** The writes and marks of the open transaction. */
  private final List<Statement> open = new ArrayList<>();

  private final List<Integer> savepoints = new ArrayList<>();
  private boolean isInBlock;

  /** Such a read has its writes checked. None may be refused, since no other writes its rows. */
  private boolean mayHaveReadStale;

  private int answeredInGroup;
  private boolean hasGroupFailed;
  private final List<Integer> rows = new ArrayList<>();

  /** The SQLSTATEs that it has met. */
  final Set<String> errors = new HashSet<>();

  /** The forms of the writes that have committed after a read which may have been stale. */
  final Set<String> checkedForms = new HashSet<>();

  void send(Group group) {
    story.add("> " + group);
    unanswered.add(group);
  }

  boolean awaitsAnswers() {
    return !unanswered.isEmpty();
  }

  boolean isInBlock() {
    return isInBlock;
  }

  int commits() {
    return committed.size();
  }

  void take(FramedMessage reply) {
    switch (reply.type()) {
      case 'D' -> {
        if (current().kind() == Kind.READ) {
          rows.add(Integer.valueOf(reply.values().getFirst()));
        }
      }
      case 'C' -> complete(FramedMessage.string(reply.body()));
      case 'E' -> fail(reply);
      case 'Z' -> endGroup(reply.status());
      default -> {}
    }
  }

  /** The connection is gone, so anything that was not answered may have happened. */
  void lose() {
    story.add("lost");
    if (hasGroupFailed) {
      unanswered.remove();
    }
    if (awaitsAnswers()) {
      doubt(open);
      unanswered.forEach(group -> doubt(group.statements()));
    }
  }

  private Statement current() {
    return unanswered.element().statements().get(answeredInGroup);
  }

  private void complete(String tag) {
    Statement statement = current();
    story.add("< " + tag + (rows.isEmpty() ? "" : " " + rows));
    mayHaveReadStale |= statement.mayBeReadInSite();
    switch (statement.kind()) {
      case BEGIN -> isInBlock = true;
      case END -> {
        endTransaction(tag.equals("COMMIT"));
        isInBlock = statement.sql().endsWith("CHAIN");
      }
      case SAVEPOINT -> savepoints.add(open.size());
      case ROLLBACK_TO -> open.subList(savepoints.getLast(), open.size()).clear();
      case WRITE -> {
        marksOfWrites.put(statement.number(), marks());
        open.add(statement);
      }
      case MARK -> open.add(statement);
      case READ -> judge("a read", rows, writesOf(open));
      case OTHER -> {}
    }
    rows.clear();
    answeredInGroup++;
  }

  private void fail(FramedMessage error) {
    story.add("< " + error.field('V') + " " + error.field('C') + " " + error.field('M'));
    errors.add(error.field('C'));
    if (!error.field('C').matches(EXPECTED_ERRORS)) {
      faults.add("nothing explains " + story.getLast());
    }
    rows.clear();
    if (!awaitsAnswers()) {
      return;
    }
    hasGroupFailed = true;
    if (error.field('C').equals(UNKNOWN)) {
      List<Statement> statements = unanswered.element().statements();
      doubt(open);
      doubt(statements.subList(answeredInGroup, statements.size()));
    }
  }

  private void endGroup(char status) {
    story.add("< ready " + status);
    List<Statement> statements = unanswered.remove().statements();
    List<Statement> rest = statements.subList(answeredInGroup, statements.size());
    if (!hasGroupFailed && !rest.isEmpty()) {
      faults.add("no answer and no error for " + rest);
    }
    // A transaction that ended unseen would leave its later statements to commit by themselves.
    boolean isStatusRight =
        hasGroupFailed
            ? status != 'T'
                && (status == 'E'
                    || !isInBlock
                    || rest.stream().anyMatch(it -> it.kind() == Kind.END))
            : status == (isInBlock ? 'T' : 'I');
    if (!isStatusRight) {
      faults.add("the status " + status + " after " + statements);
    }
    if (status == 'I') {
      endTransaction(!hasGroupFailed);
    }
    isInBlock = status != 'I';
    answeredInGroup = 0;
    hasGroupFailed = false;
  }

  private void endTransaction(boolean commits) {
    if (commits) {
      committed.addAll(writesOf(open));
      committedMarks = marks();
      if (mayHaveReadStale) {
        open.forEach(statement -> checkedForms.add(statement.form()));
      }
    }
    open.clear();
    savepoints.clear();
  }

  private void doubt(List<Statement> statements) {
    inDoubt.addAll(writesOf(statements));
    committedMarks = new HashSet<>(committedMarks);
    committedMarks.addAll(numbersOf(Kind.MARK, statements));
  }

  private Set<Integer> marks() {
    List<Integer> marks = numbersOf(Kind.MARK, open);
    return marks.isEmpty() ? committedMarks : Set.of(marks.getLast());
  }

  private static List<Integer> writesOf(List<Statement> statements) {
    return numbersOf(Kind.WRITE, statements);
  }

  private static List<Integer> numbersOf(Kind kind, List<Statement> statements) {
    return statements.stream().filter(it -> it.kind() == kind).map(Statement::number).toList();
  }

  private void judge(String what, List<Integer> found, List<Integer> uncommitted) {
    Set<Integer> required = new HashSet<>(committed);
    required.addAll(uncommitted);
    if (!found.containsAll(required)) {
      faults.add(what + " has " + found + ", and must have " + required);
    }
    Set<Integer> seen = new HashSet<>();
    for (int number : found) {
      if (!seen.add(number)) {
        faults.add(what + " has " + number + " twice");
      } else if (!required.contains(number) && !inDoubt.contains(number)) {
        faults.add(what + " has " + number + ", which was said not to be applied");
      }
    }
  }

  record Entry(int number, int mark) {}

  /** Every broken promise with the session's story, or nothing, given all that PostgreSQL has. */
  String faults(List<Entry> stored) {
    judge("PostgreSQL", stored.stream().map(Entry::number).toList(), List.of());
    for (Entry entry : stored) {
      Set<Integer> marks = marksOfWrites.get(entry.number());
      if (marks != null && !marks.contains(entry.mark())) {
        faults.add(entry + " was written while the mark was " + marks);
      }
    }
    return faults.isEmpty() ? "" : String.join("\n", faults) + "\n" + story();
  }

  String story() {
    return String.join("\n", story);
  }
}
