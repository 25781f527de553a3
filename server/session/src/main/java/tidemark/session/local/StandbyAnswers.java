package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.LogSight;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.wire.Profile;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.StandbyUse;
import tidemark.session.requests.Fetch;
import tidemark.session.requests.Step;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PostgresSettings;

/**
 * The standby's side of one {@link StandbyRun}. It asks for one query at a time, and only once all
 * before it is answered, since each has to reflect what the earlier ones have seen.
 */
final class StandbyAnswers {
  /** What a run that is made again has to ask, to be given the earlier answer. */
  private record Question(String sql, Inquiry.Form form, Map<String, String> settings) {}

  private final RoutedSession client;
  private final StandbyRoute route;
  private final LocalRun run;
  private final State state;
  private int taken;

  /** It leaves only once the rest of the group has proved fit to stay in the site. */
  private @Nullable Runnable unsent;

  StandbyAnswers(RoutedSession client, StandbyRoute route, LocalRun run) {
    this.client = client;
    this.route = route;
    this.run = run;
    state = run.state;
  }

  /** Null while the run waits. Throws the reason if the standby does not answer. */
  @Nullable Finding find(Text text, Inquiry.Form form) {
    boolean hasRows = !(form instanceof Inquiry.Described);
    boolean sharesSnapshot = isReadOnlyHere() && state.isolation.equals("repeatable read");
    if (hasRows && !sharesSnapshot) {
      var _ = run.queries.requireSnapshotFor(List.of());
    }
    if (run.reads.waits() || run.reads.awaitsLogin()) {
      return null;
    }
    Question question = new Question(text.sql, form, state.settings.changed);
    Fetch<Finding> fetch = route.inquiry(taken++);
    if (fetch == null) {
      prepare(question, text, sharesSnapshot, hasRows);
    } else if (!fetch.basis.equals(question)) {
      throw because("its session changed as it ran");
    }
    if (fetch == null || !fetch.isDone()) {
      run.reads.awaitStandby();
      return null;
    }
    Finding finding = fetch.get();
    StandbyTransaction own = ownTransaction();
    if (own != null) {
      own.sinceTs = finding.sinceTs();
    } else if (!sharesSnapshot && state.token > Math.max(fetch.token, finding.sinceTs())) {
      throw because("its session changed as it ran");
    }
    if (hasRows && !sharesSnapshot) {
      run.onCommit.add(
          () -> {
            route.lastTokenTs = finding.tokenTs();
            route.lastLineage = finding.lineage();
          });
    }
    run.reads.hold(finding.replies().bytes());
    return finding;
  }

  /** Whether its transaction is declared read-only, and PostgreSQL has nothing of the session's. */
  boolean isReadOnlyHere() {
    return state.status == 'T' && state.isReadOnly && !run.passage.isOpen();
  }

  boolean hasSnapshot() {
    return ownTransaction() != null;
  }

  /** Has the run reply with the result of one. */
  void reply(Finding finding) {
    long bytes = finding.replies().bytes();
    if (!route.use().hasRoomFor(bytes)) {
      throw new SqlException(SqlState.READ_REFUSED, "clients have yet to read its earlier results");
    }
    run.onCommit.add(() -> route.owe(bytes));
    finding.replies().result().forEach(part -> run.steps.add(Step.of(out -> out.raw(part))));
    run.steps.add(Step.of(_ -> route.owe(-bytes)));
  }

  void send() {
    if (unsent != null) {
      unsent.run();
    }
  }

  private @Nullable StandbyTransaction ownTransaction() {
    StandbyTransaction held = route.transaction;
    return held != null && held.isThatOf(state) ? held : null;
  }

  private void prepare(Question question, Text text, boolean sharesSnapshot, boolean hasRows) {
    StandbyTransaction own = ownTransaction();
    if (own != null) {
      own.requireReflects(state);
    }
    long sharedTs = own == null ? run.reads.sharedTs() : 0;
    state.raiseToken(sharedTs);
    PostgresSettings settings = state.settings;
    Inquiry inquiry = inquiryOf(question, sharedTs, own == null);
    Fetch<Finding> fetch = new Fetch<>(question, state.token, state.stalenessNanos());
    if (own != null || !sharesSnapshot || !hasRows) {
      unsent = () -> route.send(inquiry, settings, own, fetch);
      return;
    }
    StandbyUse use = route.use();
    var opening = new StandbyUse.Opening(inquiry.login().user(), text.shown().hashCode());
    if (use.shuns(opening)) {
      throw because("a transaction that began with it has needed the primary later on");
    } else if (route.holdsTransaction()) {
      throw because("its pipeline also ends another transaction");
    }
    StandbyTransaction begun = new StandbyTransaction(use.standby, opening, state);
    unsent =
        () -> {
          route.replaceTransaction(begun);
          route.send(inquiry, settings, begun, fetch);
        };
  }

  private Inquiry inquiryOf(Question question, long sharedTs, boolean takesSnapshot) {
    Profile profile = state.settings.profile;
    LogSight sight = client.routing.backend.sight(state.token, state.stalenessNanos());
    if (sight == null || (takesSnapshot && !sight.isFloorProved())) {
      throw because("only home can say how fresh the read has to be");
    } else if (run.passage.isPinned()) {
      throw because("its session is pinned, and may have settings that the site does not know");
    } else if (profile.hasLoginTriggers()) {
      throw because("the database has a login trigger");
    } else if (takesSnapshot && !profile.defaults().equals(client.admission.profile().defaults())) {
      throw because("the role's defaults have changed since the session began");
    }
    return new Inquiry(
        client.admission.login(),
        profile,
        question.settings,
        unseen(),
        question.sql,
        question.form,
        sight.history(),
        floorOf(sight, sharedTs));
  }

  private Inquiry.Unseen unseen() {
    if (run.passage.isOpen()) {
      return Inquiry.Unseen.ANY_STATE;
    }
    return run.passage.mayHideSettings() ? Inquiry.Unseen.CUSTOM_SETTINGS : Inquiry.Unseen.NOTHING;
  }

  /** The standby's own token would have the next read wait for the seal after it. */
  private Inquiry.Floor floorOf(LogSight sight, long sharedTs) {
    boolean isOwnToken =
        state.source.equals(State.STANDBY) && state.token == route.lastTokenTs && taken == 1;
    long othersTs = Math.max(state.givenToken, sharedTs);
    LogSight lesser =
        isOwnToken ? client.routing.backend.sight(othersTs, state.stalenessNanos()) : null;
    long lesserTs = lesser != null && lesser.isFloorProved() ? lesser.floorTs() : sight.floorTs();
    return new Inquiry.Floor(sight.floorTs(), lesserTs, route.lastLineage);
  }
}
