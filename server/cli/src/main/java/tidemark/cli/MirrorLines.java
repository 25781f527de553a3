package tidemark.cli;

import tidemark.postgres.mirror.MirrorStatus;
import tidemark.postgres.mirror.MirrorStatus.State;

/** How {@code status} shows the mirror of PostgreSQL. */
final class MirrorLines {
  private MirrorLines() {}

  /** A summary, and then each table that the sites do not serve. */
  static void print(MirrorStatus mirror) {
    System.out.printf(
        "%nPostgreSQL: %s. Tables: %d served in the sites, %d being copied, %d passed through.%n",
        mirror.trouble() == null ? "following" : "not following (" + mirror.trouble() + ")",
        mirror.count(State.SERVED),
        mirror.count(State.COPYING),
        mirror.count(State.PASSED_THROUGH));
    System.out.printf(
        "The mirror is %d ms and %d kB behind. Its slot keeps %d MB of WAL, of the %d MB allowed.%n",
        mirror.lagMillis(),
        mirror.slot().lagBytes() >> 10,
        mirror.slot().retainedBytes() >> 20,
        mirror.slot().limitBytes() >> 20);
    for (MirrorStatus.TableStatus table : mirror.tables()) {
      if (table.state() != State.SERVED) {
        String state = table.state() == State.COPYING ? "being copied" : "passed through";
        System.out.printf("  %s: %s; %s%n", table.name(), state, table.detail());
      }
    }
  }
}
