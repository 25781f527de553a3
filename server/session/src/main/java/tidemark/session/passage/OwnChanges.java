package tidemark.session.passage;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.session.base.RoutedSession;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.text.OwnChange;
import tidemark.session.text.Text;

/**
 * Follows what the statements that are passed through do to the token and the staleness bound. What
 * makes reads stricter counts as soon as it is sent. What relaxes them counts only once it has run.
 */
final class OwnChanges {
  private static final int MAX_RESETS = 64;
  private static final State.Staleness STRICTEST = State.Staleness.of("0");

  /** None, {@code text}, {@code unknown} and {@code varchar}. */
  private static final Set<Integer> TEXT_TYPES = Set.of(0, 25, 705, 1043);

  /** A reset of the token that awaits its answer. */
  private static final class Reset {
    final Text text;
    long givenSince;

    Reset(Text text) {
      this.text = text;
    }
  }

  private final RoutedSession client;
  private final List<Reset> resets = new ArrayList<>(0);

  // Among the messages that are being sent.
  private final Set<Text> malformed = new HashSet<>(0);
  private final Set<Text> settingStaleness = new HashSet<>(0);

  /** The highest that home has given the session. */
  private long issuedToken;

  private long lastCommented;

  /** Whether the last change of the bound that was sent is a reset. */
  private boolean wasStalenessReset;

  OwnChanges(RoutedSession client) {
    this.client = client;
  }

  /** Takes all that the messages which are about to be sent hand in. */
  void onSend(List<WaitingMessage> requests, Function<WaitingMessage, @Nullable Text> textOf) {
    malformed.clear();
    settingStaleness.clear();
    Map<String, Text> parsed = new HashMap<>(0);
    for (WaitingMessage request : requests) {
      if (request.type == 'P') {
        parsed.put(request.statement, request.text());
        // A Parse takes the snapshot, and its Bind may come a round trip later.
        takeComment(request.text());
      } else if (request.type == 'Q') {
        take(request.text(), request);
      } else if (request.type == 'B') {
        Text text = parsed.getOrDefault(request.statement, textOf.apply(request));
        if (text != null) {
          take(text, request);
        }
      }
    }
  }

  private void take(Text text, WaitingMessage request) {
    State state = client.state;
    try {
      for (OwnChange change : OwnChange.in(text, number -> valueOf(request, text, number))) {
        String value = change.value();
        if (change.name().equals(State.STALENESS)) {
          settingStaleness.add(text);
          wasStalenessReset = "".equals(value);
          state.lowerStaleness(value == null ? STRICTEST : stalenessOf(value), change.isLocal());
        } else if (value == null) {
          // Whatever it comes to, its writes were confirmed before now.
          state.demandProofFromNow();
        } else if (!value.isEmpty()) {
          give(client.routing.parseToken(value, state));
        } else if (resets.size() < MAX_RESETS) {
          resets.add(new Reset(text));
        }
      }
    } catch (SqlException _) {
      malformed.add(text);
    }
    takeComment(text);
    if (OwnChange.hasMalformedComment(text)) {
      malformed.add(text);
    }
  }

  private void takeComment(Text text) {
    State state = client.state;
    long commented = text.traits().givenToken;
    // Resolved again, a position would ask for a later snapshot than the one that it has had.
    if (commented != 0
        && (commented != lastCommented || state.status == 'I' || state.givenToken == 0)) {
      give(client.routing.resolve(commented, text.sql, state));
      lastCommented = commented;
    }
  }

  private void give(long token) {
    client.state.takeToken(token);
    resets.forEach(reset -> reset.givenSince = Math.max(reset.givenSince, token));
  }

  private static @Nullable String valueOf(WaitingMessage request, Text text, int number) {
    List<@Nullable Object> values;
    try {
      values = request.type == 'B' ? BindValues.given(request) : List.of();
    } catch (SqlException leftToPostgres) {
      return null;
    }
    if (number < 1 || number > values.size()) {
      return null;
    }
    return switch (values.get(number - 1)) {
      case null -> "";
      case byte[] bytes ->
          isText(text, number) ? new String(bytes, StandardCharsets.ISO_8859_1) : null;
      case Object value -> value.toString();
    };
  }

  /** Only text is the same in binary. */
  private static boolean isText(Text text, int number) {
    List<Integer> declared = Objects.requireNonNullElse(text.declaredTypes, List.of());
    return number > declared.size() || TEXT_TYPES.contains(declared.get(number - 1));
  }

  /** A connection resets to the session's default, and never to its start-up option. */
  State.Staleness stalenessReadBack(String value) {
    String byDefault = client.initial.settings.profile.own().defaults().get(State.STALENESS);
    return stalenessOf(wasStalenessReset && value.equals(byDefault) ? "" : value);
  }

  /** PostgreSQL takes any value, so one that is no good gets the strictest meaning. */
  private State.Staleness stalenessOf(String value) {
    try {
      return value.isEmpty() ? client.initial.staleness : State.Staleness.of(value);
    } catch (SqlException _) {
      return STRICTEST;
    }
  }

  boolean hasMalformedToken(Text text) {
    return malformed.contains(text);
  }

  boolean setsStaleness(Text text) {
    return text.traits().setsStaleness || settingStaleness.contains(text);
  }

  boolean setsAnyStaleness() {
    return !settingStaleness.isEmpty();
  }

  /** The one that will have been handed in, and not taken back, if all that is sent succeeds. */
  long expectedToken() {
    return resets.isEmpty() ? client.state.givenToken : resets.getLast().givenSince;
  }

  void onIssued(long token) {
    issuedToken = Math.max(issuedToken, token);
    client.routing.uplink.onIssued(token);
    client.state.raiseToken(token);
  }

  /** All of a text has run without an error. */
  void onRun(Text text) {
    for (int i = 0; i < resets.size(); i++) {
      if (resets.get(i).text.equals(text)) {
        client.state.dropToken();
        client.state.tokenReplacements += text.traits().tokenCalls.size();
        client.state.takeToken(resets.get(i).givenSince);
        client.state.raiseToken(issuedToken);
        resets.subList(0, i + 1).clear();
        return;
      }
    }
  }

  void onNewTransaction() {
    lastCommented = 0;
  }

  /** Nothing is unanswered any more. */
  void clear() {
    resets.clear();
  }
}
