package tidemark.session.uplink;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.FadingToken;
import tidemark.net.Network;
import tidemark.net.SiteRelay;

/**
 * Each role's {@link SharedToken} at one cache. Writes through the site's other caches raise them
 * too, as far as their {@link WriteNotices} arrive. Any thread may ask for a token.
 */
public final class SharedTokens {
  private final Scheduler scheduler;
  private final WriteNotices notices;
  private final IntToLongFunction commitTsOf;
  private final Map<Role, SharedToken> tokens = new ConcurrentHashMap<>();
  private volatile @Nullable SharedToken echo;
  private volatile FadingToken floor = FadingToken.NONE;
  private volatile long loginsAlteredNanos = Long.MIN_VALUE;

  /** For a node that gets no early changes. */
  public SharedTokens(Scheduler scheduler, Network network, SiteRelay site) {
    this(scheduler, network, site, _ -> 0);
  }

  /**
   * @param commitTsOf see {@link tidemark.origin.Backend#commitTsOf}
   */
  public SharedTokens(
      Scheduler scheduler, Network network, SiteRelay site, IntToLongFunction commitTsOf) {
    this.commitTsOf = commitTsOf;
    this.scheduler = scheduler;
    notices = new WriteNotices(scheduler, network, site, this::onNotice);
  }

  /** Keeps the connection to the relay open, since a notice that waits for a dial comes late. */
  public void keepGreeting() {
    notices.keepGreeting();
  }

  /** Has every role's reads reflect a token from now on. Any thread may call it. */
  public synchronized void raiseAll(long token) {
    floor = floor.raised(token, scheduler.nowNanos());
  }

  SharedToken of(Role role) {
    return tokens.computeIfAbsent(
        role,
        _ ->
            new SharedToken(
                write -> tell(role, write), nanos -> floor.usefulTs(nanos), commitTsOf));
  }

  /** Has a rehearsal's token note the writes of all roles at other nodes, or null for no more. */
  public void echoTo(@Nullable SharedToken token) {
    echo = token;
  }

  /** Forgets the other roles, once their writes no longer matter. */
  void keep(Set<Role> roles) {
    long nowNanos = scheduler.nowNanos();
    tokens
        .entrySet()
        .removeIf(
            token -> !roles.contains(token.getKey()) && token.getValue().forReads(nowNanos) == 0);
  }

  /** When it last heard of a write that {@linkplain Committed#altersLogins alters logins}. */
  long loginsAlteredNanos() {
    return loginsAlteredNanos;
  }

  private void noteLogins(Committed write) {
    if (write.altersLogins()) {
      loginsAlteredNanos = scheduler.nowNanos();
    }
  }

  private void tell(Role role, Committed write) {
    noteLogins(write);
    notices.send(role, write);
  }

  /** The role's first session here may be just about to log in. */
  private void onNotice(Role role, Committed write) {
    noteLogins(write);
    of(role).note(write, scheduler.nowNanos());
    SharedToken rehearsed = echo;
    if (rehearsed != null) {
      rehearsed.note(write, scheduler.nowNanos());
    }
  }
}
