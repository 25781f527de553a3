package tidemark.gateway.lending;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.Statement;
import tidemark.pgclient.effects.Statements;

/**
 * What a session has at hand when it asks for a connection.
 *
 * @param texts those of its Queries and prepared statements
 * @param isWhole whether that is all of its input, and ends a group
 */
public record FirstMessages(List<FramedMessage> messages, List<String> texts, boolean isWhole) {
  private static final int MAX_BYTES = 16 << 10;

  private static final Pattern PLAIN =
      Pattern.compile(
          "(?is)\\s*+(?:/\\*[^*]*+\\*/\\s*+)?"
              + "(?:(?:select|with|insert|update|delete|merge)\\b[^;]*+|begin|commit);?\\s*+");

  private static final Pattern BEGINS = Pattern.compile("(?i)\\s*+(?:begin|start)\\b");

  private static final Pattern ENDS =
      Pattern.compile(
          "(?i)(?:^|;)\\s*+(?:commit|end|rollback)(?:\\s++(?:work|transaction))?\\s*+;?\\s*+$");

  /** It takes nothing from the input that follows its first message. */
  public static FirstMessages of(FramedMessage first, Splitter input) {
    if (first.bytes().length > Statement.MAX_DECODED_BYTES) {
      return new FirstMessages(List.of(first), List.of(), false);
    }
    boolean isShort = first.isLast() && first.bytes().length + input.queuedBytes() <= MAX_BYTES;
    Splitter rest = new Splitter("", Integer.MAX_VALUE);
    rest.add(isShort ? input.queued() : new byte[0]);
    List<FramedMessage> messages = new ArrayList<>();
    List<String> texts = new ArrayList<>();
    for (FramedMessage next = first; next != null; next = rest.next()) {
      messages.add(next);
      if (next.type() == 'Q' && next.isLast()) {
        texts.add(FramedMessage.string(next.body()));
      } else if (next.type() == Note.TYPE && Note.read(next) instanceof Note.Prepare prepare) {
        ByteBuffer body = ByteBuffer.wrap(prepare.parse()).position(FramedMessage.HEADER_BYTES);
        FramedMessage.string(body);
        texts.add(FramedMessage.string(body));
      }
    }
    boolean endsGroup = Awaited.endsGroup(messages.getLast().type());
    return new FirstMessages(messages, texts, isShort && endsGroup && rest.queuedBytes() == 0);
  }

  /** Whether they seem to leave a transaction open. That only decides in which line they wait. */
  public boolean seemLasting() {
    return !isWhole
        || (seemToBegin() && (texts.isEmpty() || !ENDS.matcher(texts.getLast()).find()));
  }

  private boolean seemToBegin() {
    return texts.stream().anyMatch(sql -> BEGINS.matcher(sql).lookingAt())
        || messages.stream()
            .anyMatch(
                message ->
                    message.type() == Note.TYPE
                        && Note.read(message) instanceof Note.Replay replay
                        && "TE".indexOf(replay.status()) >= 0);
  }

  /** Whether the catalog fails to prove that they change no rows. */
  public boolean mayWrite(Statements statements, CatalogGraph graph) {
    return !isWhole
        || texts.stream()
            .map(sql -> graph.consequencesOf(statements.read(sql, true, true).code()))
            .anyMatch(consequences -> !Set.of().equals(consequences.written()));
  }

  /** Takes a word in lower case. */
  public boolean spells(String word) {
    return texts.stream().anyMatch(sql -> Code.fold(sql).contains(word));
  }

  /** The same for all that use the same tables in the same ways, and so may wait for one lock. */
  int topic(Statements statements, CatalogGraph graph) {
    return texts.stream()
        .mapToInt(sql -> graph.topicOf(statements.read(sql, true, true).code()))
        .distinct()
        .sum();
  }

  /** Whether a {@code statement_timeout} of ours can be made to bear on one statement alone. */
  public boolean mayHaveLessTime(Statements statements, CatalogGraph graph) {
    return (runs() - beginnings() == 1 || isBatch()) && mayBeHurried(statements, graph);
  }

  /** Whether they run several statements, and no {@code BEGIN}. */
  public boolean isBatch() {
    return runs() > 1 && beginnings() == 0;
  }

  private long runs() {
    return messages.stream().filter(it -> it.type() == 'E' || it.type() == 'Q').count();
  }

  private long beginnings() {
    return texts.stream().filter(sql -> BEGINS.matcher(sql).lookingAt()).count();
  }

  /** Whether nothing in it could notice or catch a timeout of ours. */
  public boolean mayBeHurried(Statements statements, CatalogGraph graph) {
    return isWhole
        && messages.stream().noneMatch(FirstMessages::mayResistHurry)
        && texts.stream()
            .allMatch(
                sql -> {
                  Consequences consequences =
                      graph.consequencesOf(statements.read(sql, true, true).code());
                  return PLAIN.matcher(sql).matches()
                      && !Code.mayTouchTimeout(sql)
                      && !consequences.has(Effect.NOTICES_TIMEOUT)
                      && !consequences.has(Effect.READS_UNREAD_STATE)
                      && !(consequences.has(Effect.RUNS_ROUTINES)
                          && consequences.has(Effect.WRITES_ANYTHING))
                      && !consequences.has(Effect.RUNS_UNREAD_CODE)
                      && !consequences.has(Effect.CHANGES_SETTINGS)
                      && !consequences.has(Effect.HOLDS);
                });
  }

  private static boolean mayResistHurry(FramedMessage message) {
    return message.type() == 'F'
        || (message.type() == Note.TYPE
            && Note.read(message) instanceof Note.Replay replay
            && (replay.status() == 'E' || Code.mayTouchTimeout(replay.sql())));
  }
}
