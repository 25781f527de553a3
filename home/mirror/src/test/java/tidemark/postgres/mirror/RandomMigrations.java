package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import tidemark.postgres.catalog.TableFilter;

/**
 * Changes a few relations at random, among enough others that those few have different wires. Most
 * statements fail, for want of what they name.
 */
final class RandomMigrations {
  static final TableFilter FILTER = new TableFilter(List.of(), List.of("public.t0"));

  private static final int NAMES = 5;

  /** Each {@code #} becomes a digit. */
  private static final List<String> STATEMENTS =
      """
      CREATE TABLE t# (id int PRIMARY KEY, c0 int, c1 text)
      CREATE TABLE t# (id int PRIMARY KEY, c0 int, c1 text)
      CREATE TABLE t# PARTITION OF whole FOR VALUES IN (#)
      CREATE TABLE t# () INHERITS (t#)
      CREATE TEMP TABLE scratch (id int PRIMARY KEY) ON COMMIT DROP
      CREATE TEMP VIEW passing AS SELECT * FROM t#; DROP VIEW passing
      DROP TABLE t# CASCADE
      ALTER TABLE t# RENAME TO t#
      ALTER TABLE t# SET SCHEMA aside
      ALTER TABLE aside.t# SET SCHEMA public
      ALTER SCHEMA aside RENAME TO away; ALTER SCHEMA away RENAME TO aside
      ALTER TABLE t# ADD c# int DEFAULT 1
      ALTER TABLE t# ADD c# date
      ALTER TABLE t# DROP c# CASCADE
      ALTER TABLE t# RENAME c# TO c#
      ALTER TABLE t# ALTER c# TYPE text COLLATE "C"
      ALTER TABLE t# ALTER c# SET NOT NULL
      ALTER TABLE t# ALTER c# DROP DEFAULT
      ALTER TABLE t# ADD CHECK (id > #) NOT VALID
      ALTER TABLE t# ADD FOREIGN KEY (c0) REFERENCES t#
      ALTER TABLE t# REPLICA IDENTITY FULL
      ALTER TABLE t# ENABLE ROW LEVEL SECURITY
      ALTER TABLE t# NO INHERIT t#
      ALTER TABLE whole ATTACH PARTITION t# FOR VALUES IN (#)
      ALTER TABLE whole DETACH PARTITION t#
      ALTER TABLE whole DETACH PARTITION t# CONCURRENTLY
      ALTER TABLE whole RENAME c# TO c#
      ALTER TABLE bystander_#1 RENAME TO t#
      ALTER TABLE bystander_#0# RENAME id TO c#
      TRUNCATE t#
      VACUUM FULL t#
      CREATE INDEX i# ON t# (c#)
      CREATE INDEX i# ON bystander_#2 (id)
      CREATE INDEX CONCURRENTLY i# ON t# (c#)
      REINDEX INDEX CONCURRENTLY i#
      ALTER INDEX i# RENAME TO i#
      DROP INDEX CONCURRENTLY i#
      GRANT SELECT ON t# TO PUBLIC
      GRANT SELECT (id) ON t# TO app
      REVOKE ALL ON t# FROM PUBLIC
      CREATE POLICY p# ON t# USING (id IN (SELECT id FROM t#))
      CREATE POLICY p# ON bystander_#3 USING (id IN (SELECT c0 FROM t#))
      ALTER POLICY p# ON t# USING (c0 > #)
      DROP POLICY p# ON t#
      UPDATE pg_policy SET polpermissive = NOT polpermissive WHERE polname = 'p#'
      CREATE OR REPLACE VIEW v# AS SELECT * FROM t#
      CREATE OR REPLACE VIEW v# AS SELECT id FROM t# a JOIN t# b USING (id)
      CREATE OR REPLACE VIEW v# AS SELECT id, c0 FROM bystander_#0# JOIN v# USING (id)
      CREATE OR REPLACE VIEW v# AS SELECT 1 id, NULL::t#[] IS NULL c0, 'i#'::regclass::text c1
      CREATE OR REPLACE VIEW v# AS SELECT f#(1) id
      ALTER VIEW v# RENAME TO v#
      ALTER VIEW v# SET (security_invoker)
      DROP VIEW v# CASCADE
      CREATE MATERIALIZED VIEW m# AS SELECT * FROM t#
      CREATE FUNCTION f#(int) RETURNS int RETURN (SELECT max(id) FROM t#)
      ALTER FUNCTION f# RENAME TO f#
      CREATE TYPE aside.t# AS ENUM ('a')
      DROP TYPE aside.t#
      ALTER PUBLICATION tidemark ADD TABLE t#
      ALTER PUBLICATION tidemark ADD TABLE bystander_#4
      ALTER PUBLICATION tidemark DROP TABLE t#
      ALTER PUBLICATION tidemark RENAME TO other
      ALTER PUBLICATION other RENAME TO tidemark
      ALTER EXTENSION plpgsql ADD TABLE t#
      ALTER EXTENSION plpgsql DROP TABLE t#
      """
          .lines()
          .toList();

  private final Client superuser;
  private final SplittableRandom random;

  RandomMigrations(Client superuser, long seed) throws SQLException {
    this.superuser = superuser;
    random = new SplittableRandom(seed);
    superuser.run(
        "CREATE TABLE whole (id int PRIMARY KEY, c0 int, c1 text) PARTITION BY LIST (id)",
        "CREATE SCHEMA aside",
        "CREATE PUBLICATION tidemark");
    makeBystanders(superuser, 500);
  }

  static void makeBystanders(Client client, int count) throws SQLException {
    client.run(
        """
        DO $$ BEGIN FOR i IN 1..%d LOOP
          EXECUTE format('CREATE TABLE bystander_%%s (id int)', i); COMMIT;
        END LOOP; END $$
        """
            .formatted(count));
  }

  /** Gives the one to three statements that have succeeded. */
  List<String> runSome() throws SQLException {
    List<String> done = new ArrayList<>();
    for (int wanted = random.nextInt(1, 4); done.size() < wanted; ) {
      String statement =
          Pattern.compile("#")
              .matcher(STATEMENTS.get(random.nextInt(STATEMENTS.size())))
              .replaceAll(_ -> String.valueOf(random.nextInt(NAMES)));
      try {
        superuser.run(statement);
        done.add(statement);
      } catch (SQLException e) {
        if (String.valueOf(e.getSQLState()).matches("08...|42601")) {
          throw e;
        }
      }
    }
    return done;
  }
}
