package tidemark.frontend.routing.overwrite;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.frontend.routing.proofs.PostgresSettings;
import tidemark.frontend.routing.text.Text;
import tidemark.passthrough.wire.Profile;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.TakenOut;
import tidemark.sql.imprint.Targets;

/** What the catalog cannot resolve proves nothing. */
class ActsTest {
  @Test
  void withAnEmptyCatalogAnyUnknownFunctionMayWrite() {
    assertTrue(mayWriteAnything("SELECT set_balance(1, 1)", Definitions.NONE));
    assertFalse(mayWriteAnything("SELECT lower(name) FROM account", Definitions.NONE));
  }

  @Test
  void soItsCallIsNotTakenForAPlainRead() {
    Targets none = targetsOf(Definitions.NONE);
    assertTrue(Acts.mayWrite(new Text("SELECT set_balance(1, 1)", null), none));
    assertFalse(Acts.mayWrite(new Text("SELECT lower(name) FROM account", null), none));
  }

  @Test
  void aRelationThatMayBeAViewMayStandForAnyTable() {
    Map<String, Definitions.Entry> relations =
        Map.of(
            "taken_out", new PassedThrough(TakenOut.REASON),
            "locked", PassedThrough.LOCKED_VIEW,
            "uncopied", new PassedThrough(PassedThrough.FOR_NOW));
    Definitions.Schema schema =
        new Definitions.Schema(Set.of(), relations, Set.of(), Set.of(), Map.of());
    Definitions database =
        Definitions.NONE.with(Map.of(), Map.of("public", schema), Map.of(), TakenOut.NOTHING);
    for (String name : List.of("taken_out", "locked", "unheard_of")) {
      assertTrue(mayWriteAnything("UPDATE " + name + " SET n = 1", database), name);
    }
    assertFalse(mayWriteAnything("UPDATE uncopied SET n = 1", database));
  }

  @Test
  void plainWritesAreNotTakenToLockATable() {
    Targets targets = targetsOf(Definitions.NONE);
    for (String sql : List.of("LOCK t", "TRUNCATE t", "CALL p()", "DO 'BEGIN LOCK t; END'")) {
      assertTrue(Acts.mayLock(new Text(sql, null), targets), sql);
    }
    for (String sql : List.of("UPDATE t SET lock = lower(a)", "TABLE t FOR UPDATE", "NOTIFY t")) {
      assertFalse(Acts.mayLock(new Text(sql, null), targets), sql);
    }
  }

  private static boolean mayWriteAnything(String sql, Definitions database) {
    Profile profile = new Profile(true, Map.of(), Map.of(), Map.of(), Map.of());
    Asked asked =
        new Asked(new PostgresSettings(profile, Map.of()), new Text(sql, null), 0, null, null);
    return new Acts().of(asked, Operands.none(), targetsOf(database)).getFirst().mayWriteAnything();
  }

  private static Targets targetsOf(Definitions database) {
    return new Targets(Catalog.mirroring(new Origin("shop", 0, database), 1, List.of()));
  }
}
