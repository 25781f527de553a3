package tidemark.check.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Fault;
import tidemark.check.history.Event.Node;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Start;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Write;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

class HistoryTest {
  @Test
  void whatWasRecordedIsReadBack(@TempDir Path dir) throws IOException {
    List<Step> steps =
        List.of(
            new Step(Statement.of(Form.POINT, 1, 2), List.of(List.of(3L, 4L))),
            new Step(Statement.of(Form.SIGN, 7), null));
    List<Event> events =
        List.of(
            new Node("eu-1", "eu"),
            new Write(
                "eu-1",
                1,
                2,
                7,
                true,
                steps,
                1,
                Outcome.UNKNOWN,
                new Failure("08007", "two\nlines"),
                0));
    try (Recorder recorder = new Recorder(dir.resolve("history"), 5)) {
      events.forEach(recorder::add);
    }
    assertEquals(events, History.read(dir.resolve("history")).events().subList(1, 3));
  }

  @Test
  void aDamagedLineIsNamed(@TempDir Path dir) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("history"),
            "{\"event\":\"Start\",\"version\":1,\"seed\":1,\"unixMillis\":1}\n{\"event\":\"Re");
    assertTrue(
        String.valueOf(assertThrows(IOException.class, () -> History.read(file)).getMessage())
            .contains("line 2"));
  }

  @Test
  void outsideFaultsArePutOnTheHistorysClock(@TempDir Path dir) throws IOException {
    History history = new History(List.of(new Start(Start.VERSION, 1, 100_000)));
    Path log = Files.writeString(dir.resolve("faults"), "101.5 103 db-1,db-2 power loss\n\n");
    assertEquals(
        List.of(new Fault("power loss", List.of("db-1", "db-2"), 1_500_000, 3_000_000, 3_000_000)),
        history.withFaults(log).all(Fault.class));
    Files.writeString(log, "soon db-1\n");
    assertThrows(IOException.class, () -> history.withFaults(log));
  }
}
