package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tidemark.frontend.session.Identity;
import tidemark.frontend.session.Session;
import tidemark.frontend.session.Sessions;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;
import tidemark.origin.Backend;

/**
 * Plays a client and its connection with no socket, so that the protocol's code is compiled before
 * a real one comes. A stand-in channel would do harm: the compiler remembers only the first two
 * classes that each of Netty's calls meets.
 */
public final class Understudy {
  private static final String USE_TOKEN = "SELECT tidemark.use_token($1)";

  private final List<String> queries;
  private final Session session;
  private final Inbox inbox;
  private final Conversation conversation;
  private final Turn turn;
  private final MessageDecoder decoder = new MessageDecoder();
  private final Shortcut shortcut = new Shortcut();
  private final Output requests = new Output(1 << 10);
  private final Output replies = new Output();

  /** Each query takes one number, and the backend must answer at once. */
  public Understudy(Backend backend, List<String> queries) {
    this.queries = queries;
    session = new Sessions(backend, System::nanoTime).open(new Identity("", false, 0), () -> {});
    inbox = new Inbox(session::nowNanos);
    turn = new Turn(session::nowNanos);
    conversation = new Conversation(session, inbox, replies, new RowFormat.Recent());
    parse("token", USE_TOKEN);
    for (int query = 0; query < queries.size(); query++) {
      parse("q" + query, queries.get(query));
    }
    requests.signal('S');
    exchange();
  }

  /** Asks one of the queries in one of the ways that drivers do, and gives the whole reply. */
  public byte[] ask(int number, long argument) {
    int query = number % queries.size();
    String text = Long.toString(argument);
    switch (number / queries.size() % 8) {
      case 0 -> {
        requests.begin('Q').string(queries.get(query).replace("$1", text)).end();
        return exchange();
      }
      case 1 -> {
        parse("", queries.get(query));
        execute("", text, true);
      }
      case 2, 3, 4 -> {
        execute("token", "1", false);
        execute("q" + query, text, false);
      }
      default -> execute("q" + query, text, true);
    }
    requests.signal('S');
    return exchange();
  }

  private void parse(String name, String sql) {
    requests.begin('P').string(name).string(sql).int16(0).end();
  }

  private void execute(String name, String argument, boolean describes) {
    byte[] value = argument.getBytes(StandardCharsets.UTF_8);
    requests.begin('B').string("").string(name).int16(0);
    requests.int16(1).int32(value.length).raw(value).int16(0).end();
    if (describes) {
      requests.begin('D').int8('P').string("").end();
    }
    requests.begin('E').string("").int32(0).end();
  }

  private byte[] exchange() {
    ByteBuf in = requests.drain(ByteBufAllocator.DEFAULT);
    if (conversation.isAtRest()) {
      shortcut.take(in, conversation, session.scope(), replies, turn);
    }
    while (in.isReadable()) {
      decoder.decode(in, inbox::add);
    }
    in.release();
    boolean goesOn = true;
    while (goesOn) {
      goesOn = conversation.step();
    }
    turn.end();
    byte[] reply = replies.since(0);
    replies.clear();
    return reply;
  }
}
