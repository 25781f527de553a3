package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import tidemark.core.Reply;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.state.LogEntry.SequenceMark;

/** One part of a transaction, from its arrival until its outcome is durable. */
public final class Request {
  /** What makes two attempts the same write. */
  public record Id(UUID transaction, int part) {}

  /** The values drawn from one sequence, and how many of them this run has used. */
  private static final class Drawn {
    long[] values = new long[1];
    int size;
    int used;
  }

  public final Write write;
  public final long issuedTs;
  public final List<Reply<WriteOutcome>> replies = new ArrayList<>(1);
  private final Map<Integer, Drawn> drawn = new HashMap<>();

  private final List<SequenceMark> settings = new ArrayList<>(0);
  private int settingsMet;
  private Stage stage = Stage.ARRIVED;

  public Request(Write write, long issuedTs) {
    this.write = write;
    this.issuedTs = issuedTs;
  }

  public Stage stage() {
    return stage;
  }

  /** Only the sequencer may call it. A step that the table lacks is a bug, and ends the tenure. */
  public void enter(Stage next) {
    if (!stage.leadsTo(next)) {
      throw new IllegalStateException("a write cannot go from " + stage + " to " + next);
    }
    stage = next;
  }

  public boolean isWanted() {
    return replies.stream().anyMatch(Reply::isWanted);
  }

  public long planningNanos() {
    return write.steps().stream().mapToLong(step -> step.call().shape().planningNanos()).sum();
  }

  public Id id() {
    return new Id(write.transaction(), write.part());
  }

  /** Makes the next run reuse the last one's sequence values, so that a retry leaves no gap. */
  void rewind() {
    drawn.values().forEach(sequence -> sequence.used = 0);
    settingsMet = 0;
  }

  /**
   * False if the last run set the sequence alike. Setting it again would hand out what has been
   * drawn since.
   */
  boolean notesNewSetting(int sequenceId, long value) {
    SequenceMark setting = new SequenceMark(sequenceId, value);
    int position = settingsMet++;
    if (position < settings.size() && settings.get(position).equals(setting)) {
      return false;
    }
    settings.subList(position, settings.size()).clear();
    settings.add(setting);
    drawn.values().forEach(sequence -> sequence.size = sequence.used);
    return true;
  }

  long draw(int sequenceId, LongSupplier fresh) {
    Drawn sequence = drawn.computeIfAbsent(sequenceId, _ -> new Drawn());
    if (sequence.used == sequence.size) {
      if (sequence.size == sequence.values.length) {
        sequence.values = Arrays.copyOf(sequence.values, 2 * sequence.size);
      }
      sequence.values[sequence.size++] = fresh.getAsLong();
    }
    return sequence.values[sequence.used++];
  }
}
