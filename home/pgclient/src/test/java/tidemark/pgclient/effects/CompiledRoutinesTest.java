package tidemark.pgclient.effects;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class CompiledRoutinesTest {
  /** Before PostgreSQL 18, it is marked immutable and sets a variable of its library. */
  @Test
  void isnsWeakModePinsItsSession() {
    assertTrue(CompiledRoutines.ofExtension("isn_weak", "isn", "i").has(Effect.HIDES_STATE));
  }
}
