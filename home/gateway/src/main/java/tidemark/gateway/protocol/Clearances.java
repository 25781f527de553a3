package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.postgres.admin.Clearance;
import tidemark.postgres.admin.Clearance.Insertion;
import tidemark.postgres.admin.Clearance.Place;

/**
 * Works each {@link Clearance}, and the {@link NameResets}, into a session's messages, and out of
 * PostgreSQL's replies.
 */
final class Clearances {
  private static final String OUR_NAME = "tidemark clearance";
  private static final int MAX_NAMES = 1_000;

  /** Such a statement stands alone and is short, so a longer text is not read twice. */
  private static final int MAX_APART_CHARS = 1_000;

  private final ServerConnection connection;
  private final Preparations.Line line;
  private final String applicationName;
  private final Map<String, Clearance> statements = new HashMap<>();
  private final Map<String, Clearance> portals = new HashMap<>();

  // Of the Query that is under way.
  private final ArrayDeque<Boolean> blocks = new ArrayDeque<>();
  private final ArrayDeque<Boolean> sets = new ArrayDeque<>();
  private List<Insertion> inserted = List.of();
  private String asked = "";
  private int charactersCut;

  Clearances(ServerConnection connection, Preparations.Line line, String applicationName) {
    this.applicationName = applicationName;
    this.connection = connection;
    this.line = line;
  }

  /**
   * What has to be committed before a Query, or before the Parse in a note; null if nothing has.
   */
  @Nullable String apartFrom(FramedMessage message) {
    ByteBuffer body;
    if (message.type() == 'Q' && message.isLast()) {
      body = message.body();
    } else if (message.type() == Note.TYPE && Note.read(message) instanceof Note.Prepare prepare) {
      body = ByteBuffer.wrap(prepare.parse()).position(FramedMessage.HEADER_BYTES);
      FramedMessage.string(body);
    } else {
      return null;
    }
    String sql = FramedMessage.string(body);
    Clearance clearance = sql.length() > MAX_APART_CHARS ? Clearance.NONE : find(sql);
    return isApart(clearance) ? clearance.insertions().getFirst().sql() : null;
  }

  private static boolean isApart(Clearance clearance) {
    return clearance.insertions().stream().anyMatch(insertion -> insertion.place() == Place.APART);
  }

  FramedMessage inQuery(FramedMessage query, boolean isInBlock) {
    if (query.type() != 'Q' || !query.isLast()) {
      return query;
    }
    String sql = FramedMessage.string(query.body());
    Clearance clearance = find(sql);
    if (clearance.insertions().isEmpty()
        || isApart(clearance)
        || (!isInBlock && NameResets.isOneLocalSet(sql))) {
      return query;
    }
    asked = sql;
    inserted = clearance.insertions();
    blocks.addAll(clearance.blocks());
    sets.addAll(NameResets.in(sql, applicationName).sets());
    return FramedMessage.query(insert(sql, inserted));
  }

  /** For statements that the site has answered, whose replies nobody gets. */
  String inReplay(String sql) {
    return insert(sql, NameResets.in(sql, applicationName).insertions());
  }

  /** A piece of the Query is being sent, which this text has come before. */
  void onCut(String earlier) {
    charactersCut = lengthOf(earlier);
  }

  /** In the characters by which PostgreSQL gives the position of an error. */
  int lengthOf(String sql) {
    return "UTF8".equals(connection.reported.get("client_encoding"))
        ? characters(sql)
        : sql.length();
  }

  /** A Parse holds one statement, so only what goes into a block can go into its text. */
  Note.Prepare in(Note.Prepare prepare) {
    ByteBuffer body = ByteBuffer.wrap(prepare.parse()).position(FramedMessage.HEADER_BYTES);
    String name = FramedMessage.string(body);
    String sql = FramedMessage.string(body);
    Clearance clearance = find(sql);
    note(statements, name, clearance);
    if (clearance.insertions().isEmpty() || !clearance.insertions().getFirst().isNested()) {
      return prepare;
    }
    String text = insert(sql, clearance.insertions());
    FramedMessage parse =
        FramedMessage.of(
            'P',
            out ->
                FramedMessage.put(FramedMessage.put(out, name), text)
                    .raw(prepare.parse(), body.position(), body.remaining()));
    return new Note.Prepare(prepare.id(), parse.bytes(), prepare.use(), prepare.resultType());
  }

  /** Takes a message of an extended query. */
  void before(FramedMessage message) {
    if (message.type() == 'B' && !(statements.isEmpty() && portals.isEmpty())) {
      ByteBuffer body = message.body();
      String portal = FramedMessage.string(body);
      note(portals, portal, statements.getOrDefault(FramedMessage.string(body), Clearance.NONE));
    }
    sendBeside(message, Place.BEFORE);
  }

  void after(FramedMessage message) {
    sendBeside(message, Place.AFTER);
  }

  private void sendBeside(FramedMessage message, Place place) {
    if (message.type() == 'E' && !portals.isEmpty()) {
      portals
          .getOrDefault(FramedMessage.string(message.body()), Clearance.NONE)
          .insertions()
          .stream()
          .filter(insertion -> insertion.place() == place && !insertion.isNested())
          .forEach(insertion -> runUnseen(insertion.sql()));
    }
  }

  /** For a statement that gives no rows. It is closed first, so a failure leaves nothing behind. */
  void runUnseen(String sql) {
    FramedMessage close = FramedMessage.about('C', 'S', OUR_NAME);
    List.of(
            close,
            FramedMessage.parse(OUR_NAME, sql, List.of()),
            FramedMessage.bind(OUR_NAME, OUR_NAME, List.of()),
            close,
            FramedMessage.execute(OUR_NAME),
            FramedMessage.about('C', 'P', OUR_NAME))
        .forEach(ours -> line.sendUnseen(ours, _ -> {}));
  }

  /** Takes each reply, and gives whether it answers a statement that we put into a Query. */
  boolean isOurs(FramedMessage reply) {
    if (inserted.isEmpty() || reply.type() != 'C') {
      return false;
    }
    return switch (FramedMessage.string(reply.body())) {
      case "DO" -> !blocks.isEmpty() && blocks.remove();
      case "SET", "SET CONSTRAINTS" -> !sets.isEmpty() && sets.remove();
      default -> false;
    };
  }

  /** An error must point into the text that the client sent. */
  FramedMessage restore(FramedMessage reply) {
    return (inserted.isEmpty() && charactersCut == 0)
            || reply.type() != 'E'
            || !reply.isLast()
            || reply.field('P').isEmpty()
        ? reply
        : withOwnPosition(reply);
  }

  void endGroup() {
    inserted = List.of();
    blocks.clear();
    sets.clear();
    charactersCut = 0;
  }

  private FramedMessage withOwnPosition(FramedMessage error) {
    int position = Integer.parseInt(error.field('P')) + charactersCut;
    for (Insertion insertion : inserted) {
      int before = characters(asked.substring(0, insertion.offset()));
      position -= Math.clamp(position - 1L - before, 0, characters(insertion.text()));
    }
    List<String> fields = new ArrayList<>();
    ByteBuffer body = error.body();
    for (String field = FramedMessage.string(body);
        !field.isEmpty();
        field = FramedMessage.string(body)) {
      fields.add(field.charAt(0) == 'P' ? "P" + position : field);
    }
    return FramedMessage.of(
        'E',
        out -> {
          fields.forEach(field -> FramedMessage.put(out, field));
          out.int8(0);
        });
  }

  private static int characters(String bytes) {
    return (int) FramedMessage.toText(bytes).codePoints().count();
  }

  /**
   * A text is left alone if PostgreSQL would refuse our blocks, or might find its strings' ends
   * elsewhere than we do.
   */
  private Clearance find(String sql) {
    Clearance clearance = Clearance.of(sql);
    if (!clearance.insertions().isEmpty() && connection.residue().lacksPlpgsql()) {
      clearance = Clearance.NONE;
    }
    List<Insertion> all = new ArrayList<>(clearance.insertions());
    all.addAll(NameResets.in(sql, applicationName).insertions());
    if (all.isEmpty()) {
      return Clearance.NONE;
    }
    all.sort(Comparator.comparingInt(Insertion::offset));
    Map<String, String> reported = connection.reported;
    boolean conforms = "on".equals(reported.get("standard_conforming_strings"));
    boolean isUtf8 = "UTF8".equals(reported.get("client_encoding"));
    return sql.chars().allMatch(c -> (conforms || c != '\\') && (isUtf8 || c < 0x80))
        ? new Clearance(all, clearance.blocks())
        : Clearance.NONE;
  }

  private static void note(Map<String, Clearance> names, String name, Clearance clearance) {
    if (clearance.insertions().isEmpty()) {
      names.remove(name);
    } else if (names.size() < MAX_NAMES) {
      names.put(name, clearance);
    }
  }

  private static String insert(String sql, List<Insertion> insertions) {
    StringBuilder text = new StringBuilder(sql);
    insertions.reversed().forEach(insertion -> text.insert(insertion.offset(), insertion.text()));
    return text.toString();
  }
}
