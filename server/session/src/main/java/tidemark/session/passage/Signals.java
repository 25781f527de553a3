package tidemark.session.passage;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.SiteSessions;
import tidemark.session.base.SiteSessions.Signal;
import tidemark.session.base.SiteSessions.Target;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.text.SignalCall;
import tidemark.session.text.Text;

/**
 * Takes a {@link SignalCall} with a login's process id, which PostgreSQL does not know, to that
 * session. See journal/signals-by-a-logins-id.md.
 *
 * <ol>
 *   <li>Before the group leaves, the site finds the session and its role.
 *   <li>PostgreSQL runs a query that fails unless the caller may signal that role.
 *   <li>PostgreSQL runs the call as it came, finds no such process, and gives false.
 *   <li>On that row the site signals the session, and gives the client true in its place.
 * </ol>
 */
public final class Signals {
  private static final int MAX_PORTALS = 64;

  private record Aim(Signal signal, Target target) {}

  private final RoutedSession client;
  private final Function<WaitingMessage, @Nullable Text> textOf;

  /** The first request of the group that {@link #found} is of. */
  private @Nullable WaitingMessage front;

  private final Map<Integer, @Nullable Target> found = new HashMap<>(0);
  private final Map<String, Aim> portals = new HashMap<>(0);
  private int searches;
  private int deliveries;

  /** Of the request that is being sent. */
  private @Nullable Aim sending;

  /** Of the request that the reply at hand answers. */
  private @Nullable Aim answered;

  Signals(RoutedSession client, Function<WaitingMessage, @Nullable Text> textOf) {
    this.textOf = textOf;
    this.client = client;
  }

  /** Whether the group has to wait until the site has looked for the sessions that it names. */
  public boolean holdsBack(List<WaitingMessage> group) {
    if (searches == 0 && !group.getFirst().equals(front)) {
      front = null;
      found.clear();
    }
    List<SignalCall> parsed = List.of();
    for (WaitingMessage request : group) {
      SignalCall call = SignalCall.of(textOf.apply(request));
      if (call != null && request.type == 'P') {
        parsed = new ArrayList<>(parsed);
        parsed.add(call);
      } else if (call != null) {
        search(processIdOf(call, request), group);
      }
      for (int i = 0; i < parsed.size() && request.type == 'B'; i++) {
        search(processIdOf(parsed.get(i), request), group);
      }
    }
    return isSearching();
  }

  public boolean isSearching() {
    return searches > 0;
  }

  private void search(int processId, List<WaitingMessage> group) {
    if (processId < SiteSessions.FIRST_PROCESS_ID || found.containsKey(processId)) {
      return;
    }
    front = group.getFirst();
    found.put(processId, null);
    searches++;
    client.routing.sessions.find(
        processId,
        target ->
            resume(
                () -> {
                  found.put(processId, target);
                  searches--;
                }));
  }

  /** Takes a request that is about to be sent, and gives the query to run before it, if any. */
  @Nullable String checkBefore(WaitingMessage request) {
    sending = null;
    if (found.isEmpty() && portals.isEmpty()) {
      return null;
    }
    if (request.type == 'B') {
      portals.remove(request.portal);
      Aim aim = aimOf(request);
      if (aim != null) {
        if (portals.size() >= MAX_PORTALS) {
          portals.clear();
        }
        portals.put(request.portal, aim);
      }
    } else if (request.type == 'E') {
      sending = portals.remove(request.portal);
    } else if (request.type == 'Q') {
      sending = aimOf(request);
    }
    if (sending == null) {
      return null;
    }
    ForcedFailure veto =
        sending.signal == Signal.CANCEL
            ? ForcedFailure.MAY_NOT_CANCEL
            : ForcedFailure.MAY_NOT_TERMINATE;
    return veto.sqlUnless(maySignal(sending.target.role()));
  }

  /** This is the rule of {@code pg_signal_backend} in PostgreSQL's signalfuncs.c. */
  private static String maySignal(String role) {
    return """
      EXISTS (SELECT FROM pg_catalog.pg_roles caller, pg_catalog.pg_roles target \
      WHERE caller.rolname OPERATOR(pg_catalog.=) CURRENT_USER \
      AND target.rolname OPERATOR(pg_catalog.=) \
      pg_catalog.convert_from(pg_catalog.decode('%s', 'hex'), 'UTF8')::pg_catalog.name \
      AND (caller.rolsuper OR NOT target.rolsuper AND (pg_catalog.pg_has_role(target.oid, 'USAGE') \
      OR pg_catalog.pg_has_role('pg_signal_backend', 'USAGE'))))"""
        .formatted(HexFormat.of().formatHex(role.getBytes(StandardCharsets.UTF_8)));
  }

  /** Gives what takes the replies to the request that is being sent, before {@link #amend} does. */
  Consumer<FramedMessage> onRun() {
    Aim aim = sending;
    return aim == null ? _ -> {} : _ -> answered = aim;
  }

  /** Gives what the client gets for a reply, or null for the warning that is no longer true. */
  @Nullable FramedMessage amend(FramedMessage reply) {
    Aim aim = answered;
    answered = null;
    if (aim == null) {
      return reply;
    }
    if (reply.type() == 'N' && reply.field('R').equals("pg_signal_backend")) {
      return null;
    }
    boolean isText = reply.type() == 'D' && reply.values().equals(List.of("f"));
    if (!isText && !(reply.type() == 'D' && reply.values().equals(List.of("\0")))) {
      return reply;
    }
    deliveries++;
    aim.target.send(aim.signal, () -> resume(() -> deliveries--));
    byte[] row = reply.bytes().clone();
    row[row.length - 1] = (byte) (isText ? 't' : 1);
    return new FramedMessage('D', row, true, true);
  }

  /** Whether a signal is on its way, which must not hit what the client does once it is told. */
  boolean holdsReplies() {
    return deliveries > 0;
  }

  private void resume(Runnable change) {
    client.routing.loop.execute(
        () -> {
          change.run();
          client.wake.run();
        });
  }

  private @Nullable Aim aimOf(WaitingMessage request) {
    SignalCall call = SignalCall.of(textOf.apply(request));
    Target target = call == null ? null : found.get(processIdOf(call, request));
    return call == null || target == null
        ? null
        : new Aim(call.terminates() ? Signal.TERMINATE : Signal.CANCEL, target);
  }

  private static int processIdOf(SignalCall call, WaitingMessage request) {
    try {
      return call.processId(request.type == 'B' ? BindValues.given(request) : List.of());
    } catch (SqlException leftToPostgres) {
      return 0;
    }
  }
}
