package tidemark.simulator.postgres;

import java.util.List;

/** A function as the catalog shows it. {@link Session} does what its source says. */
record Routine(long oid, String name, String volatility, String language, String source) {
  /** A table's trigger, which copies each write to the last table. */
  static final Routine ECHO =
      new Routine(
          16_390,
          "echo",
          "v",
          "plpgsql",
          "BEGIN INSERT INTO t2 (id, v) VALUES (NEW.id, NEW.v) ON CONFLICT (id) DO UPDATE SET v = excluded.v; RETURN NEW; END");

  static final List<Routine> CALLABLE =
      List.of(
          new Routine(
              16_391,
              "reverse",
              "v",
              "plpgsql",
              "BEGIN UPDATE t1 SET v = $2 WHERE id = $1; RETURN 0; END"),
          new Routine(
              16_392,
              "become",
              "s",
              "plpgsql",
              "BEGIN PERFORM set_config('app.tenant', $1::text, false); RETURN 0; END"),
          new Routine(
              16_393,
              "take_lock",
              "v",
              "plpgsql",
              "BEGIN PERFORM pg_advisory_lock($1); RETURN 0; END"),
          new Routine(
              16_394,
              "held_lock",
              "v",
              "sql",
              "SELECT coalesce(max(objid::int), 0) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"),
          new Routine(
              16_395,
              "mine",
              "s",
              "sql",
              "SELECT max(v)::int8 FROM t0 WHERE (id % 3)::text = current_setting('app.tenant', true)"));

  /** Those of PostgreSQL's own that are used and are not immutable. */
  static final List<Routine> BUILT_IN =
      List.of(
          new Routine(1598, "random", "v", "", ""),
          new Routine(2026, "pg_backend_pid", "s", "", ""),
          new Routine(2077, "current_setting", "s", "", ""),
          new Routine(2078, "set_config", "v", "", ""),
          new Routine(2880, "pg_advisory_lock", "v", "", ""),
          new Routine(2892, "pg_advisory_unlock_all", "v", "", ""));
}
