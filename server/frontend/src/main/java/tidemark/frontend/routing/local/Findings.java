package tidemark.frontend.routing.local;

import static tidemark.frontend.routing.text.Reasons.because;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.requests.Fetch;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.session.StandbyUse;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.text.Text;
import tidemark.origin.LogSight;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.wire.Profile;

/**
 * The standby's side of one {@link Consultation}. It asks for one query at a time, and only once
 * all before it is answered, since each has to reflect what the earlier ones have seen.
 */
final class Findings {
  /** What a run that is made again has to ask, to be given the earlier answer. */
  private record Question(String sql, Inquiry.Form form, Map<String, String> settings) {}

  private final RoutedSession client;
  private final StandbyRoute route;
  private final LocalRun run;
  private final State state;
  private int taken;

  /** It leaves only once the rest of the group has proved fit to stay in the site. */
  private @Nullable Runnable unsent;

  Findings(RoutedSession client, StandbyRoute route, LocalRun run) {
    this.client = client;
    this.route = route;
    this.run = run;
    state = run.state;
  }

  /** Null while the run waits. Throws the reason if the standby does not answer. */
  @Nullable Finding find(Text text, Inquiry.Form form) {
    boolean hasRows = !(form instanceof Inquiry.Described);
    boolean sharesSnapshot =
        state.status == 'T' && state.isReadOnly && state.isolation.equals("repeatable read");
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
    } else if (!sharesSnapshot && state.token > finding.sinceTs()) {
      throw because("its session changed as it ran");
    }
    run.reads.hold(finding.replies().bytes());
    return finding;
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
    } else {
      run.reads.shareToken(null, null);
    }
    Inquiry inquiry = inquiryOf(question, own == null);
    Fetch<Finding> fetch = new Fetch<>(question, state.token, state.stalenessNanos());
    if (own != null || !sharesSnapshot || !hasRows) {
      unsent = () -> route.send(inquiry, own, fetch);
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
          route.send(inquiry, begun, fetch);
        };
  }

  private Inquiry inquiryOf(Question question, boolean takesSnapshot) {
    Profile profile = state.settings.profile;
    LogSight sight = client.routing.backend.sight(state.token, state.stalenessNanos());
    if (sight == null || (takesSnapshot && !sight.isFloorProved())) {
      throw because("only home can say how fresh the read has to be");
    } else if (profile.hasLoginTriggers()) {
      throw because("the database has a login trigger");
    } else if (takesSnapshot && !profile.defaults().equals(client.admission.profile().defaults())) {
      throw because("the role's defaults have changed since the session began");
    }
    return new Inquiry(
        client.admission.login(),
        profile,
        question.settings,
        run.passage.mayHideSettings(),
        question.sql,
        question.form,
        sight.history(),
        sight.floorTs());
  }
}
