package tidemark.frontend.postgres;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import tidemark.builtin.session.Identity;
import tidemark.builtin.session.LoopSharing;
import tidemark.builtin.session.Parsers;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.frontend.clients.Clients;
import tidemark.origin.Backend;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.session.Logins;
import tidemark.session.Router;
import tidemark.session.base.ClientSession;
import tidemark.session.base.Repeats;
import tidemark.session.base.Routing;
import tidemark.session.uplink.RehearsalUplink;
import tidemark.session.uplink.Uplink;
import tidemark.session.wire.Output;

/**
 * Plays a client and its connection with no socket, so that the protocol's code is compiled before
 * a real one comes. A stand-in channel would do harm: the compiler remembers only the first two
 * classes that each of Netty's calls meets.
 */
public final class WarmUpClient {
  private static final String USE_TOKEN = "SELECT tidemark.use_token($1)";

  /** The one that a backend which plays a mirror has to let read. */
  public static final String ROLE = RehearsalUplink.LOGIN.user();

  private static final EventExecutor LOOP = ImmediateEventExecutor.INSTANCE;

  private final List<String> queries;
  private final SqlPort port;
  private final Output requests = new Output(1 << 10);
  private ClientSession<?> session;

  /** Each query takes one number, and the backend must answer at once. */
  public WarmUpClient(Backend backend, List<String> queries) {
    this.queries = queries;
    Sessions sessions = new Sessions(backend, System::nanoTime, () -> 1, new SplittableRandom(0));
    port = new SqlPort(sessions, new Clients(1, Long.MAX_VALUE, Metrics.NONE), null);
    if (Objects.requireNonNull(backend.catalogAt(0)).origin() != null) {
      Routing routing =
          Routing.rehearsalUplink(
              LOOP, backend, RehearsalUplink.uplink(() -> Uplink.Mode.POSTGRES));
      routing.checksReads = false;
      port.routeWith(routing);
    }
    session = logIn();
    prepare();
  }

  private ClientSession<?> logIn() {
    if (port.routing == null) {
      LoopSharing none = new LoopSharing(() -> {}, Parsers.INLINE, LOOP);
      return port.sessions.open(new Identity("", false, 0), Map.of(), () -> true, () -> {}, none);
    }
    List<Router> opened = new ArrayList<>();
    Reply<Router> reply = Reply.of(opened::add, _ -> {});
    Logins.open(
        port.routing,
        new PostgresLogin(ROLE, RehearsalUplink.LOGIN.database(), "", Map.of()),
        () -> {},
        reply);
    return opened.getFirst();
  }

  private void prepare() {
    session.greet(port.output);
    session.ready(port.output);
    requests.begin('Q').string("SET application_name = 'warm-up'").end();
    parse("token", USE_TOKEN);
    for (int query = 0; query < queries.size(); query++) {
      parse("q" + query, queries.get(query));
    }
    requests.signal('S');
    exchange();
  }

  /** Leaves and comes back. In front of PostgreSQL it first sends a write, which gets no answer. */
  public void reconnect(String write) {
    if (port.routing != null) {
      parse("", write);
      execute("", "1", true);
      requests.signal('S');
      exchange();
    }
    session.close();
    session = logIn();
    prepare();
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
    Repeats repeats = session.rest();
    byte[] bytes = requests.since(0);
    int taken = repeats == null ? 0 : repeats.answer(bytes, bytes.length, port.output);
    session.offer(requests.since(taken));
    requests.clear();

    boolean goesOn = true;
    while (goesOn) {
      goesOn = session.step(port.output);
    }
    session.endTurn();

    byte[] reply = port.output.since(0);
    port.output.clear();
    return reply;
  }
}
