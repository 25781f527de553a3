package tidemark.pgclient.session;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Effect;

class ResidueTest {
  private final CatalogGraph graph = new CatalogGraph();
  private long nextName = 100;

  @Test
  void aSessionThatHasBeenElsewhereFindsItsOldSequencesWiped() {
    Residue leaders = newResidue();
    Residue followers = newResidue();
    SessionState session =
        new SessionState(
            new Note.Open(
                new PostgresLogin("app", "shop", "", Map.of()),
                new byte[0],
                1,
                Hidden.NOTHING,
                Map.of(),
                Map.of(),
                "",
                Note.Need.WRITE,
                Note.Readers.NONE,
                0,
                0,
                0));

    assertEquals("", insertOn(leaders, session));
    assertEquals("", insertOn(leaders, session));
    assertEquals("", insertOn(followers, session));
    assertEquals("DISCARD SEQUENCES;", insertOn(leaders, session));
  }

  private static Residue newResidue() {
    Profile profile = new Profile(true, Map.of(), Map.of(), Map.of(), Map.of());
    return new Residue("", profile, Map.of(), Map.of(), false);
  }

  /** Gives what the pool ran first. */
  private String insertOn(Residue residue, SessionState session) {
    String sql = residue.passTo(session, nextName++).sql();
    residue.note(graph.consequencesOf(Code.of(Effect.ADVANCES_SEQUENCES)), graph);
    return sql;
  }
}
