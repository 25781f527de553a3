package tidemark.simulator.routed;

import java.util.List;
import java.util.function.Consumer;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.simulator.Diary;
import tidemark.simulator.Promise;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.History;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** One session. It sends what it is given, and has each reply judged. */
final class Client {
  private static final long DEADLINE_NANOS = 5 * Scheduler.SECONDS;

  /**
   * What all the clients of a run share.
   *
   * @param hasTinyBulks whether a commit of a few rows counts as a bulk change
   */
  record Context(
      World world,
      History history,
      Diary diary,
      FaultMark faults,
      boolean poolMayFill,
      boolean hasTinyBulks,
      LongWaits longWaits) {
    /** Whether anything that has happened so far can explain an error. */
    boolean explains(String state) {
      return switch (state) {
        case "53000" -> faults.hasStruck || poolMayFill;
        case "72000" -> faults.hasStruck || faults.isHomeAway;
        case "08006", "08007", "57P01" -> faults.hasStruck;
        case "0A000" -> history.hasMigrated();
        default -> false;
      };
    }

    /** Whether home may have failed to prove that a plain query only reads. */
    boolean explainsDoubt() {
      return faults.mayHaveBlindedHome || history.hasMigrated();
    }
  }

  final Ledger ledger;
  final Line line;
  private final Context context;
  private final String name;
  private int replies;

  /** Of its transaction. */
  char status = 'I';

  /** As of its last success, for another client to carry. */
  DirectUser.Token token = new DirectUser.Token("0", 0);

  /** The task is also run if the login fails, and the line is then closed. */
  Client(Context context, Deployment.Door door, String name, Consumer<Client> onLogin) {
    this.context = context;
    this.name = name + "@" + door.node.self().name();
    ledger = new Ledger(context, door);
    line =
        new Line(
            context.world,
            door,
            // Half of the clients, without drawing a number that would change every run.
            name.hashCode() % 2 == 0 ? "2s" : "0",
            write -> {
              context.diary.note("notifications", () -> name + " of write " + write);
              ledger.onNotification(write);
            },
            reply -> {
              replies++;
              context.diary.note(
                  reply.status() == 'I' ? "logins" : "logins refused", () -> name + " " + reply);
              onLogin.accept(this);
            });
    watch("a login", 2 * DEADLINE_NANOS, /* mayQueue= */ false);
  }

  void send(List<Step> steps, Line.Form form, Consumer<Line.Reply> then) {
    Ledger.Floors floors = ledger.floorsAt(context.world.nowNanos());
    boolean mayCommit =
        status == 'I' || steps.stream().anyMatch(step -> step.meaning() == Step.Plain.COMMIT);
    context.diary.note("requests " + form, () -> name + " " + steps + " " + floors);
    boolean isLoneRead =
        status == 'I' && steps.size() == 1 && steps.getFirst().meaning() instanceof Step.Read;
    watch(steps, DEADLINE_NANOS, /* mayQueue= */ !isLoneRead);
    line.send(
        steps,
        form,
        reply -> {
          replies++;
          status = reply.status();
          SqlException error = reply.error();
          context.diary.note(
              error != null ? "errors " + error.state() : "answers from " + line.source,
              () -> name + " " + reply + " token " + line.token);
          ledger.judge(steps, floors, mayCommit, reply);
          if (error == null && status == 'I') {
            token = new DirectUser.Token(line.token, ledger.committedMoment);
          }
          then.accept(reply);
        });
  }

  /** So few clients make no queue that is longer than a second deadline. */
  private void watch(Object request, long nanos, boolean mayQueue) {
    LongWaits.Mark whenSent = context.longWaits.mark();
    int before = replies;
    SimNode node = line.door.node;
    int resumes = node.resumeCount();
    context.world.after(
        nanos,
        () -> {
          boolean wasStopped = !node.isRunning() || node.resumeCount() > resumes;
          if (replies == before
              && !wasStopped
              && mayQueue
              && context.longWaits.excuseOne(whenSent)) {
            watch(request, nanos, /* mayQueue= */ false);
          } else if (replies == before) {
            Promise.ANSWER_IN_TIME.require(wasStopped, () -> name + " has no answer to " + request);
            line.close();
          }
        });
  }
}
