package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.builtin.database.Sql.step;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.builtin.database.SimulatedReplicas.Member;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlState;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.origin.Write.Ending;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.StoreLimits;

/**
 * Clients race transactions of every size while leaders change, replicas crash and the clock jumps.
 * The commits, run again one at a time in timestamp order, must give the same answers and tables.
 */
class SerializabilityTest {
  private static final int KEYS = 80;
  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE items (id int PRIMARY KEY, kind int NOT NULL, n bigint NOT NULL CHECK (n > -500), code int UNIQUE)",
          "CREATE INDEX by_kind ON items (kind)",
          "CREATE TABLE notes (id int PRIMARY KEY, n bigint)");

  private record Done(
      long label, boolean changedRows, List<Write.Step> steps, List<String> answers) {}

  private final List<Done> done = new ArrayList<>();
  private final Set<Write.Step> wide = new HashSet<>();
  private SimulatedReplicas cluster;
  private RandomGenerator random;
  private boolean isStopping;
  private int activeClients;

  static IntStream seeds() {
    return IntStream.range(Integer.getInteger("firstSeed", 0), Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void commitsEqualTheirSerialOrder(int seed) {
    cluster = new SimulatedReplicas(seed, 3, SimulatedReplicas.TINY);
    random = cluster.world.newRandom();
    cluster.folderNanos = (1 + random.nextInt(6)) * Scheduler.MILLIS;
    LogFollower follower = new LogFollower(cluster.members.getLast().replica);
    SCHEMA.forEach(cluster::run);
    for (activeClients = 0; activeClients < 6; activeClients++) {
      begin();
    }
    for (int i = 0; i < 20; i++) {
      cluster.world.runFor(random.nextLong(100 * Scheduler.MILLIS));
      injectFault();
    }
    isStopping = true;
    assertTrue(
        cluster.world.runUntil(() -> activeClients == 0, 9 * Scheduler.SECONDS),
        "a client starved");
    cluster.settle();

    SimulatedReplicas serial = replaySerially();
    for (Table table : serial.database().catalog().tables()) {
      for (Index index : table.indexes()) {
        byte[] expected = serial.contents(serial.database(), index.id());
        assertArrayEquals(expected, follower.contents(index.id()), "the log");
        for (Member member : cluster.members) {
          assertArrayEquals(expected, cluster.contents(member.replica, index.id()), member.name);
        }
      }
    }
    assertTrue(done.size() > 100, "only " + done.size() + " transactions finished");
  }

  private void injectFault() {
    // The last member keeps the follower, and so never crashes.
    Member member = cluster.members.get(random.nextInt(2));
    switch (random.nextInt(8)) {
      case 0 -> cluster.elect(cluster.members.get(random.nextInt(3)));
      case 1 -> member.crash();
      case 2 -> cluster.clockErrorMicros += random.nextLong(-60_000_000, 200_000);
      default -> member.flush();
    }
  }

  private SimulatedReplicas replaySerially() {
    SimulatedReplicas serial = new SimulatedReplicas(0, 1, StoreLimits.DEFAULT);
    SCHEMA.forEach(serial::run);
    // One that changed nothing saw the commit with its label.
    done.sort(Comparator.comparingLong(Done::label).thenComparing(each -> !each.changedRows));
    for (Done each : done) {
      WriteOutcome again = serial.write(Sql.whole(each.steps.toArray(Write.Step[]::new)));
      assertEquals(
          each.answers,
          answers(again),
          () -> each.steps.stream().map(s -> s.call().shape().sql()).toList().toString());
    }
    return serial;
  }

  private static List<String> answers(WriteOutcome outcome) {
    List<String> answers = new ArrayList<>();
    outcome
        .results()
        .forEach(result -> answers.add(result.rowCount() + ":" + Sql.text(result.rows())));
    if (outcome.error() != null) {
      answers.add(outcome.error().state());
    }
    return answers;
  }

  private Write.Step smallStep() {
    int id = random.nextInt(KEYS);
    int other = random.nextInt(KEYS);
    return switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          step(
              "INSERT INTO items VALUES ($1, $2, $3, NULL) ON CONFLICT (id) DO UPDATE SET n = items.n + 1",
              id,
              other % 4,
              other);
      case 3 ->
          step("UPDATE items SET kind = $2, n = n + 3 WHERE id = $1 RETURNING n", id, other % 4);
      case 4 -> step("UPDATE items SET code = $2 WHERE id = $1", id, other);
      case 5 -> step("UPDATE items SET id = $2 WHERE id = $1", id, other);
      case 6 -> step("DELETE FROM items WHERE id = $1 AND n % 2 = 0", id);
      case 7 ->
          step(
              "INSERT INTO notes VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = notes.n + 1",
              id,
              other);
      case 8 -> step("SELECT sum(n), count(*) FROM items WHERE kind = $1", other % 4);
      default ->
          step(
              "SELECT id, n FROM items WHERE id BETWEEN $1 AND $2 AND n > 20 ORDER BY id DESC",
              id,
              id + other / 2);
    };
  }

  private Write.Step wideStep() {
    int n = random.nextInt(KEYS);
    return switch (random.nextInt(8)) {
      case 0, 1 -> step("UPDATE items SET n = n + 7 WHERE id >= $1", n / 2);
      case 2, 3 -> step("UPDATE items SET kind = (kind + 1) % 4, n = n / 2 WHERE n > $1", n);
      case 4 -> step("UPDATE items SET n = n - 150 WHERE kind = $1", n % 4);
      case 5 -> step("UPDATE items SET n = n + 1 WHERE id < $1 RETURNING id", n);
      case 6 -> step("UPDATE notes SET n = n * 2 % 1000");
      default -> step("DELETE FROM items WHERE n % 3 = 0 AND id > $1", n);
    };
  }

  private void begin() {
    if (isStopping) {
      activeClients--;
      return;
    }
    UUID id = new UUID(random.nextLong(), random.nextLong());
    if (random.nextInt(12) == 0) {
      Write.Step step = wideStep();
      wide.add(step);
      send(
          Sql.part(id, 0, random.nextInt(3) == 0 ? Ending.STAY_OPEN : Ending.COMMIT, step),
          new ArrayList<>(),
          new ArrayList<>());
    } else if (random.nextInt(5) == 0) {
      readFirst(id);
    } else {
      sendPart(id, 0, List.of(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private void readFirst(UUID id) {
    Write.Step read =
        step(
            "SELECT count(*), max(n) FROM items WHERE id BETWEEN $1 AND $1 + $2",
            random.nextInt(KEYS),
            random.nextInt(30));
    Answer<Fill> fill = new Answer<>();
    cluster.members.getLast().replica.read(read.call(), 0, fill);
    cluster.world.after(
        1 + random.nextLong(3 * Scheduler.MILLIS),
        () ->
            sendPart(
                id,
                0,
                List.of(new Write.EarlierRead(read.call(), fill.value.fromTs(), fill.value.rows())),
                new ArrayList<>(List.of(read)),
                new ArrayList<>(List.of("1:" + Sql.text(fill.value.rows())))));
  }

  private void sendPart(
      UUID id,
      int part,
      List<Write.EarlierRead> reads,
      List<Write.Step> steps,
      List<String> answers) {
    // What follows a wide statement adds nothing, so that the follower can replay the commit.
    int count = steps.stream().anyMatch(wide::contains) ? 0 : random.nextInt(3);
    List<Write.Step> next = IntStream.range(0, count).mapToObj(_ -> smallStep()).toList();
    Ending ending = part < 3 && random.nextInt(3) == 0 ? Ending.STAY_OPEN : Ending.COMMIT;
    send(new Write(id, part, 0, reads, next, ending), steps, answers);
  }

  private void send(Write write, List<Write.Step> steps, List<String> answers) {
    attempt(
        write,
        cluster.members.getLast().replica.closedTs(),
        new Answer<>(),
        outcome -> {
          if (Sql.state(outcome).equals(SqlState.SERIALIZATION_FAILURE)) {
            assertTrue(
                write.part() > 0 || !write.earlierReads().isEmpty(), "a whole transaction lost");
            begin();
            return;
          }
          steps.addAll(write.steps());
          answers.addAll(answers(outcome));
          if (outcome.error() == null && write.ending() == Ending.STAY_OPEN) {
            sendPart(write.transaction(), write.part() + 1, List.of(), steps, answers);
            return;
          }
          boolean changed =
              outcome.error() == null
                  && IntStream.range(0, steps.size())
                      .anyMatch(
                          i ->
                              !steps.get(i).call().shape().sql().startsWith("SELECT")
                                  && !answers.get(i).startsWith("0:"));
          done.add(new Done(outcome.label(), changed, steps, answers));
          begin();
        });
  }

  /** Sends the write again and again until it has an outcome. Every outcome must be the same. */
  private void attempt(
      Write write, long issuedTs, Answer<WriteOutcome> first, Consumer<WriteOutcome> then) {
    if (first.isDone()) {
      return;
    }
    Reply<WriteOutcome> reply =
        Reply.of(
            outcome -> {
              if (first.isDone()) {
                assertEquals(first.value.label(), outcome.label());
                assertEquals(answers(first.value), answers(outcome));
              } else {
                first.succeed(outcome);
                then.accept(outcome);
              }
            },
            error -> assertEquals(Database.UNAVAILABLE, error.state(), error.getMessage()));
    cluster.database().write(write, issuedTs, reply);
    cluster.world.after(
        random.nextLong(10 * Scheduler.MILLIS), () -> attempt(write, issuedTs, first, then));
  }
}
