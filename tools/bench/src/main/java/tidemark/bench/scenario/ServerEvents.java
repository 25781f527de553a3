package tidemark.bench.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;

/**
 * Things that happen in PostgreSQL to Fernway's largest and busiest table, one after another. They
 * leave its definition as it was.
 *
 * @param percentAway the most of one second's reads that may leave the sites; NaN for no limit
 */
record ServerEvents(List<Event> events, double percentAway) implements Scenario {
  /** For PostgreSQL to build it, and then home. */
  private static final int INDEX_SECONDS_AT_FULL_SIZE = 240;

  /** It is watched for so many seconds. */
  record Event(String name, int seconds, Consumer<Stage> cause) {
    static Event of(String name, int seconds, String sql) {
      return new Event(name, seconds, stage -> stage.statements().accept(sql));
    }
  }

  static Scenario migrations(double scale) {
    int indexSeconds = (int) Math.max(40, INDEX_SECONDS_AT_FULL_SIZE * scale);
    return new ServerEvents(
        List.of(
            Event.of("new column", 8, "ALTER TABLE nights ADD COLUMN note varchar(20)"),
            Event.of("wider column", 8, "ALTER TABLE nights ALTER note TYPE varchar(40)"),
            Event.of("column with default", 8, "ALTER TABLE nights ADD rank int DEFAULT 3"),
            Event.of("timestamp", 8, "ALTER TABLE nights ADD seen timestamp"),
            Event.of(
                "with time zone",
                8,
                "SET TimeZone = 'UTC'; ALTER TABLE nights ALTER seen TYPE timestamptz"),
            Event.of("dropped columns", 8, "ALTER TABLE nights DROP note, DROP rank, DROP seen"),
            Event.of(
                "new index", indexSeconds, "CREATE INDEX CONCURRENTLY by_night ON nights (night)"),
            Event.of("dropped index", 8, "DROP INDEX CONCURRENTLY by_night")),
        1);
  }

  static Scenario rewrite() {
    return lostTrack(Event.of("VACUUM FULL", 75, "VACUUM FULL nights"));
  }

  static Scenario lostSlot() {
    // Home would take the slot again if it were left alone for a moment.
    String drop =
        """
        DO $$ BEGIN FOR attempt IN 1..500 LOOP BEGIN
          PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name LIKE 'tidemark%';
          PERFORM pg_sleep(0.005);
          PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name LIKE 'tidemark%';
          RETURN;
        EXCEPTION WHEN object_in_use THEN NULL; END; END LOOP; RAISE 'the slot stays in use'; END $$""";
    return lostTrack(Event.of("lost slot", 75, drop));
  }

  static Scenario update(int rows) {
    Consumer<Stage> raisePrices =
        stage -> {
          Fernway fernway = stage.fernway();
          int nights = Math.ceilDiv(rows, fernway.hotels());
          stage.generator().write(fernway.raisePrices(rows / nights, nights));
        };
    return lostTrack(new Event("update", 75, raisePrices));
  }

  private static Scenario lostTrack(Event event) {
    return new ServerEvents(List.of(event), Double.NaN);
  }

  @Override
  public int seconds() {
    return CALM_SECONDS + events.stream().mapToInt(Event::seconds).sum();
  }

  @Override
  public void validate(Workload workload) {
    if (!(workload instanceof Fernway)) {
      throw new IllegalArgumentException("this scenario needs the fernway workload");
    }
  }

  @Override
  public void act(int second, Stage stage) {
    int start = CALM_SECONDS;
    for (Event event : events) {
      if (second == start) {
        event.cause.accept(stage);
      }
      start += event.seconds;
    }
  }

  @Override
  public List<Target> targets(Result result) {
    List<Target> targets = new ArrayList<>();
    targets.add(
        Target.note("p99 before, ms", result.timed().part(0, CALM_SECONDS).reads().millis(99)));
    int start = CALM_SECONDS;
    for (Event event : events) {
      targets.addAll(targets(event.name + ": ", result.timed().part(start, start + event.seconds)));
      start += event.seconds;
    }
    return targets;
  }

  private List<Target> targets(String name, Window during) {
    long secondsAway =
        IntStream.range(0, during.length())
            .filter(second -> during.second(second).reads().percentLocal() < 99)
            .count();
    return List.of(
        Target.none(name + "failed reads", during.reads().errors()),
        new Target(
            name + "reads not local in the worst second, %",
            during.peak(second -> 100 - second.reads().percentLocal()),
            percentAway),
        Target.note(name + "seconds with under 99% local", secondsAway),
        new Target(name + "p99, ms", during.reads().millis(99), 5),
        Target.note(name + "failed writes at home", during.writes(Cluster.HOME).errors()));
  }
}
