package tidemark.session.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Profile;
import tidemark.session.text.LiteralSettings;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.wire.Output;

/**
 * Sends what a client has not asked for: a ParameterStatus for each reported parameter whose value
 * it has not been told, and notifications.
 */
public final class ParameterReporter {
  private static final byte[] SNAPSHOT = (State.SNAPSHOT + '\0').getBytes(StandardCharsets.UTF_8);
  private static final byte[] TOKEN = (State.TOKEN + '\0').getBytes(StandardCharsets.UTF_8);

  /** These follow from the role, which only PostgreSQL changes. */
  private static final Set<String> OF_ROLE = Set.of("is_superuser", "session_authorization");

  private static final int MAX_WITHHELD_BYTES = 256 << 10;

  private long snapshot = Long.MIN_VALUE;
  private long token = Long.MIN_VALUE;
  private String source = "";

  /** As of the last ReadyForQuery. From the first on, a {@link PooledToken} is reported. */
  private long tokenReplacements;

  /** Whether the group at hand may be a pooler's, whose client sees none of its replies. */
  private boolean mayAnswerPooler;

  /** Whether the last group may have been. */
  private boolean mayBeUnheard;

  /** The session's last demand for a proof, and whether no read or commit has met that yet. */
  private long demandNanos;

  private boolean isDemandOpen;
  private @Nullable ByteWriter withheld;
  private @Nullable PostgresSettings settings;
  private @Nullable LiteralSettings literals;

  /** What a transaction set before it went to PostgreSQL, which has not reported it otherwise. */
  private final Map<String, String> handedOver = new HashMap<>(0);

  /** Whether the client may have been told of settings that a rollback undoes unannounced. */
  private boolean isAhead;

  /** Shared with the login's profile until the first change. */
  private Map<String, String> told = Map.of();

  public void greet(Profile profile, Output out) {
    told = profile.reported();
    told.forEach((name, value) -> send(name, value, out));
  }

  /** For a client that has no use for the first values. */
  public void skipGreeting(Profile profile) {
    told = profile.reported();
  }

  /** What it has sent so far has not reached the client. */
  public void startOver() {
    snapshot = Long.MIN_VALUE;
    token = Long.MIN_VALUE;
    source = "";
    settings = null;
    literals = null;
  }

  /** Passes on a ParameterStatus of PostgreSQL's. */
  public void pass(FramedMessage status, PostgresSettings initial, Output out) {
    ByteBuffer body = status.body();
    String name = FramedMessage.string(body);
    String value = FramedMessage.string(body);
    handedOver.remove(name);
    // A reset returns the connection to its own name, which is not the one the session began with.
    boolean isReset =
        name.equals("application_name") && value.equals(initial.profile.reported().get(name));
    report(name, isReset ? initial.changed.getOrDefault(name, value) : value, out);
  }

  /** As they were at the last ReadyForQuery. */
  public LiteralSettings literals() {
    if (literals == null) {
      literals =
          LiteralSettings.of(
              name ->
                  told.containsKey(name)
                      ? FramedMessage.toText(told.get(name))
                      : settings == null ? null : settings.get(name));
    }
    return literals;
  }

  public void reportLabels(State state, Output out) {
    reportLabels(state.snapshot, state.token, state.source, out);
  }

  /** A negative snapshot stands for none. */
  public void reportLabels(long newSnapshot, long newToken, String newSource, Output out) {
    boolean isNameOutdated = token != newToken;
    if (snapshot != newSnapshot) {
      isNameOutdated |= isDemandOpen;
      isDemandOpen = false;
      snapshot = newSnapshot;
      out.begin('S').raw(SNAPSHOT);
      (snapshot < 0 ? out : out.timestamp(snapshot)).int8(0).end();
    }
    if (token != newToken || mayBeUnheard) {
      token = newToken;
      mayBeUnheard = false;
      out.begin('S').raw(TOKEN).timestamp(token).int8(0).end();
    }
    if (isNameOutdated && tokenReplacements != 0) {
      sendName(out);
    }
    if (!source.equals(newSource)) {
      source = newSource;
      out.parameterStatus(State.SOURCE, source);
    }
  }

  /** Reports the labels and the settings. */
  public void reportAll(State state, Output out) {
    reportLabels(state, out);
    if (state.settings.equals(settings) && !isAhead) {
      return;
    }
    isAhead = false;
    settings = state.settings;
    literals = null;
    if (settings.changed.isEmpty() && told.equals(settings.profile.reported())) {
      return;
    }
    forEachReported(state.settings, (name, value) -> report(name, value, out));
  }

  private static void forEachReported(
      PostgresSettings settings, BiConsumer<String, String> action) {
    for (Map.Entry<String, String> initial : settings.profile.reported().entrySet()) {
      String name = initial.getKey();
      String changed = settings.changed.get(name.toLowerCase(Locale.ROOT));
      if (!OF_ROLE.contains(name)) {
        action.accept(name, changed == null ? initial.getValue() : FramedMessage.fromText(changed));
      }
    }
  }

  /** A transaction goes to PostgreSQL. After a Flush, its settings have yet to be reported. */
  public void onHandOver(State state) {
    if (!state.settings.equals(settings)) {
      forEachReported(state.settings, handedOver::put);
      isAhead = true;
    }
  }

  /** Inside a transaction, PostgreSQL may have told the client of changes that the site lacks. */
  public void ready(State state, Output out) {
    if (state.status == 'I' || !state.deferred.isEmpty()) {
      reportAll(state, out);
    } else {
      reportLabels(state, out);
      handedOver.forEach((name, value) -> report(name, value, out));
    }
    handedOver.clear();
    reportForPooler(state, out);
    if (state.status == 'I') {
      releaseNotifications(out);
    }
    out.readyForQuery(state.status);
  }

  /** Gives the request, or the hand-over for it if it brings a {@link PooledToken} back. */
  public FramedMessage unpackToken(FramedMessage request, State state) {
    if (!PooledToken.mayBePoolers(request)) {
      return request;
    }
    mayAnswerPooler = true;
    FramedMessage handOver = PooledToken.unpack(request, told.getOrDefault(PooledToken.NAME, ""));
    if (handOver == null) {
      return request;
    }
    state.tokenReplacements++;
    return handOver;
  }

  /** Behind a pooler, the client may have been told other values than this connection has given. */
  private void reportForPooler(State state, Output out) {
    boolean isReplaced = state.tokenReplacements != tokenReplacements;
    boolean isDemandNew = state.staleness.sinceNanos() != demandNanos;
    tokenReplacements = state.tokenReplacements;
    demandNanos = state.staleness.sinceNanos();
    if (tokenReplacements == 0) {
      return;
    }
    if (isReplaced || isDemandNew) {
      isDemandOpen = isDemandNew && demandNanos != 0;
      out.begin('S').raw(TOKEN).timestamp(token).int8(0).end();
      sendName(out);
    }
    mayBeUnheard = mayAnswerPooler;
    mayAnswerPooler = false;
  }

  /** It waits for the end of a transaction that PostgreSQL may not know of, unless many do. */
  public void notify(FramedMessage notification, State state, Output out) {
    withheld = (withheld == null ? new ByteWriter() : withheld).raw(notification.bytes());
    if (state.status == 'I' || withheld.size() > MAX_WITHHELD_BYTES) {
      releaseNotifications(out);
    }
  }

  private void releaseNotifications(Output out) {
    if (withheld != null) {
      out.raw(withheld.toBytes());
      withheld = null;
    }
  }

  private void report(String name, String value, Output out) {
    if (!value.equals(told.get(name))) {
      Map<String, String> more = new HashMap<>(told);
      more.put(name, value);
      told = Map.copyOf(more);
      literals = null;
      send(name, value, out);
    }
  }

  private void sendName(Output out) {
    send(PooledToken.NAME, told.getOrDefault(PooledToken.NAME, ""), out);
  }

  private void send(String name, String value, Output out) {
    boolean hasToken = tokenReplacements != 0 && name.equals(PooledToken.NAME);
    String shown =
        hasToken
            ? PooledToken.nameWith(value, Math.max(0, token), isDemandOpen ? demandNanos : 0)
            : value;
    FramedMessage.put(FramedMessage.put(out.begin('S').body(), name), shown);
    out.end();
  }
}
