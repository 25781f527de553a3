package tidemark.simulator.routed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.Contents;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Query;
import tidemark.simulator.routed.Step.Plain;
import tidemark.testkit.SimNode;

/** The application: sessions that come and go, and send random statements. */
final class Users {
  private enum Habit {
    READ,
    WRITE,
    PIPELINE,
    TRANSACTION,
    LOAD_AND_SAVE,
    SNAPSHOT,
    STRONG_READS,
    SET_TENANT,
    LOCK,
    LISTEN,
    CARRY_TOKEN,
    RECONNECT,
    FOLLOW_WRITE
  }

  private final Client.Context context;
  private final Setup setup;
  private final List<Supplier<Deployment.Door>> doors = new ArrayList<>();
  private final DirectUser direct;
  private final RandomGenerator random;
  private final List<Habit> habits = new ArrayList<>(List.of(Habit.READ, Habit.READ, Habit.READ));
  private final List<Query> queries = new ArrayList<>(List.of(Query.ALL));
  private final List<Client> clients = new ArrayList<>();

  /** What each client that has loaded a row has yet to send. */
  private final Map<Client, List<Step>> saves = new HashMap<>();

  private int sessions;
  private int busy;
  private boolean isStopped;

  Users(Client.Context context, Setup setup, Deployment deployment, DirectUser direct) {
    this.context = context;
    this.setup = setup;
    spreadTo(deployment);
    this.direct = direct;
    random = context.world().newRandom();
    // Each seed has only some habits, so that those meet often.
    for (int i = random.nextInt(2, 9); i > 0; i--) {
      habits.add(any(List.copyOf(EnumSet.range(Habit.READ, Habit.RECONNECT))));
      habits.add(random.nextInt(3) == 0 ? Habit.WRITE : Habit.READ);
      queries.add(any(List.of(Query.values())));
    }
  }

  /** New sessions may go to this cluster too, and are handed tokens from any. */
  void spreadTo(Deployment deployment) {
    deployment.caches.forEach(cache -> doors.add(() -> deployment.door(cache)));
  }

  /** Makes it the commonest thing to read with the token of a write that has just ended. */
  void followWrites() {
    habits.addAll(Collections.nCopies(habits.size(), Habit.FOLLOW_WRITE));
    habits.addAll(List.of(Habit.WRITE, Habit.WRITE, Habit.WRITE, Habit.RECONNECT));
  }

  void start() {
    for (int i = 0; i < setup.clients(); i++) {
      busy++;
      connect();
    }
  }

  void stop() {
    isStopped = true;
  }

  boolean haveLeft() {
    return busy == 0;
  }

  /** A process that is killed takes its connections with it. */
  void onDeath(SimNode node) {
    clients.stream()
        .filter(it -> it.line.door.node.equals(node))
        .toList()
        .forEach(it -> it.line.close());
  }

  private void connect() {
    Deployment.Door door = any(doors).get();
    if (door.node.isAlive()) {
      clients.add(new Client(context, door, "client-" + ++sessions, this::rest));
    } else {
      context.world().after(100 * Scheduler.MILLIS, this::connect);
    }
  }

  private void rest(Client client) {
    long nanos =
        random.nextInt(3) == 0 ? 0 : (long) (random.nextExponential() * setup.thinkNanos());
    context
        .world()
        .after(client.line.isClosed() ? nanos + 50 * Scheduler.MILLIS : nanos, () -> act(client));
  }

  private void act(Client client) {
    Habit habit = any(habits);
    if (isStopped
        || client.line.isClosed()
        || (habit == Habit.RECONNECT && random.nextInt(3) == 0)) {
      client.line.close();
      clients.remove(client);
      saves.remove(client);
      if (isStopped) {
        busy--;
      } else {
        connect();
      }
      return;
    }
    List<Step> save = saves.remove(client);
    if (client.status == 'I' && habit == Habit.LOAD_AND_SAVE) {
      load(client);
      return;
    }
    List<Step> steps =
        switch (client.status) {
          case 'E' -> List.of(Step.of(Plain.ROLLBACK, "ROLLBACK"));
          case 'T' ->
              save != null
                  ? save
                  : client.ledger.isInSnapshot()
                      ? List.of(random.nextInt(4) == 0 ? commit() : read())
                      : continueTransaction();
          default -> begin(habit);
        };
    client.send(steps, any(List.of(Line.Form.values())), _ -> rest(client));
  }

  /** Reads a row that is often written, and leaves the writing of it for the client's next turn. */
  private void load(Client client) {
    String table = Contents.NAMES.getFirst();
    int key = random.nextInt(2);
    Step write = write(table, key);
    saves.put(client, random.nextBoolean() ? List.of(write) : List.of(write, commit()));
    Step read = Step.read(any(List.of(Query.ONE, Query.ONE, Query.ALL)), table, key);
    client.send(
        List.of(Step.of(Plain.OTHER, "BEGIN"), read),
        any(List.of(Line.Form.values())),
        _ -> rest(client));
  }

  private List<Step> begin(Habit habit) {
    return switch (habit) {
      case READ, RECONNECT, LOAD_AND_SAVE -> List.of(read());
      case WRITE -> List.of(write());
      case PIPELINE -> List.of(readOrWrite(), readOrWrite(), readOrWrite());
      case TRANSACTION ->
          switch (random.nextInt(4)) {
            case 0 -> List.of(Step.of(Plain.OTHER, "BEGIN"), write(), commit(), read());
            case 1 -> List.of(Step.of(Plain.OTHER, "BEGIN"), write());
            default -> List.of(Step.of(Plain.OTHER, "BEGIN"));
          };
      case SET_TENANT ->
          List.of(random.nextBoolean() ? setTenant(false) : Step.read(Query.TENANT, "t0", 0));
      case SNAPSHOT ->
          List.of(
              Step.of(
                  Plain.BEGIN_SNAPSHOT,
                  "BEGIN ISOLATION LEVEL REPEATABLE READ" + any(List.of("", " READ ONLY"))));
      case STRONG_READS ->
          List.of(
              random.nextInt(10) == 0
                  ? Step.of(Plain.ALLOW_NO_STALENESS, "SET tidemark.max_staleness = 0")
                  : read());
      case LOCK -> List.of(lock());
      case LISTEN ->
          List.of(random.nextInt(10) == 0 ? Step.of(Plain.OTHER, "LISTEN news") : read());
      case FOLLOW_WRITE ->
          List.of(
              hand(
                  Collections.max(clients, Comparator.comparingInt(it -> it.token.moment())).token),
              read());
      case CARRY_TOKEN -> List.of(random.nextInt(3) == 0 ? handToken() : read());
    };
  }

  private List<Step> continueTransaction() {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> List.of(commit());
      case 3 -> List.of(Step.of(Plain.COMMIT, "COMMIT AND CHAIN"));
      case 4 -> List.of(commit(), Step.of(Plain.OTHER, "BEGIN"));
      case 5 -> List.of(Step.of(Plain.ROLLBACK, "ROLLBACK"));
      case 6 ->
          List.of(habits.contains(Habit.SET_TENANT) ? setTenant(random.nextBoolean()) : read());
      default -> List.of(readOrWrite());
    };
  }

  private static Step commit() {
    return Step.of(Plain.COMMIT, "COMMIT");
  }

  private Step readOrWrite() {
    return random.nextInt(3) == 0 ? write() : read();
  }

  private Step read() {
    Query query = any(queries);
    int number =
        query == Query.ABOVE || query == Query.JOINED
            ? context.history().lastWrite() / 20 * 10
            : random.nextInt(Contents.KEYS);
    return Step.read(query, any(Contents.NAMES), number);
  }

  private Step write() {
    return write(any(Contents.NAMES), random.nextInt(Contents.KEYS));
  }

  private Step write(String table, int key) {
    Command command =
        any(
            List.of(
                Command.UPSERT,
                Command.UPSERT,
                Command.UPDATE,
                Command.DELETE,
                Command.WRITE_IN_FUNCTION));
    int write = context.history().newWrite();
    return Step.of(new Step.Write(write), command.template, table, command.arrange(key, write));
  }

  private Step setTenant(boolean isLocal) {
    int tenant = random.nextInt(Query.TENANT_COUNT);
    Step.SetTenant meaning = new Step.SetTenant(Integer.toString(tenant), isLocal);
    return isLocal || random.nextBoolean()
        ? Step.of(meaning, "SET %sapp.tenant = '%d'".formatted(isLocal ? "LOCAL " : "", tenant))
        : Step.of(meaning, Command.BECOME.template, "", List.of(tenant));
  }

  private Step lock() {
    int number = context.history().newWrite();
    return switch (random.nextInt(6)) {
      case 0 -> Step.of(new Step.Lock(number), Command.LOCK.template, "", List.of(number));
      case 1, 2 -> Step.of(new Step.Lock(0), Command.UNLOCK.template, "", List.of());
      default -> Step.of(Plain.SHOW_LOCK, Command.SHOW_LOCK.template, "", List.of());
    };
  }

  private Step handToken() {
    Client other = any(clients);
    DirectUser.Token token = direct.lastToken();
    if (token == null || random.nextBoolean()) {
      token = other.token;
    }
    return hand(token);
  }

  private static Step hand(DirectUser.Token token) {
    return Step.of(
        new Step.HandToken(token.moment()), "SET tidemark.token = '" + token.text() + "'");
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
