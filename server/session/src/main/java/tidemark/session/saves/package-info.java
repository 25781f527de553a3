/**
 * Keeps a write from undoing a commit that a read in the site has missed. The log says what a read
 * missed, and PostgreSQL says what a write changed, so no query is run twice.
 *
 * <p>A session notes each {@link tidemark.session.saves.SiteRead} in its {@link
 * tidemark.session.saves.SessionReads}. About a round trip later home has given a position from
 * after the read came, and the log has reached it. The read is then <em>resolved</em>: each change
 * in between that meets its ranges becomes a {@link tidemark.session.saves.Mark}. A write takes the
 * marks that it may hit to home, whose gateway probes for them before any commit. If it changes a
 * table of which a read is still unresolved, home asks the site again.
 *
 * <p>A write's own text only ever spares it a probe, and only if PostgreSQL's counters show that
 * nothing else has written to its table. docs/clients.md states the rule, and
 * journal/stale-saves-by-log-and-probe.md has the reasons. All of it belongs to a session's event
 * loop, but for {@link tidemark.session.saves.SharedReads}.
 */
package tidemark.session.saves;
