package tidemark.session.queries;

/** What a client has waited for, and what would remove that wait. */
public enum Cause {
  SITE("answers in the site", ""),
  LOGIN(
      "logins",
      "Keep connections open, or run `ALTER ROLE name SET tidemark.login_staleness = '2s'`."),
  STRICT_LOGIN("logins that only PostgreSQL can judge", "Keep connections open."),
  WRITE(
      "writes outside a transaction",
      "Each needs one round trip. If a request makes several, forward it or pipeline them."),
  WRITE_IN_TRANSACTION(
      "writes in a transaction",
      "Forward the request, or send its transaction as one pipeline, for one round trip in all."),
  COMMIT(
      "commits and rollbacks",
      "Forward the request, or send the `COMMIT` in one pipeline with the last write."),
  READ_IN_TRANSACTION(
      "reads in a transaction that has left",
      "Forward the request, or read before the first write or after the commit."),
  UNPROVED_READ(
      "reads that a site cannot run",
      "Change what `why_not_local` names. Or give the site a standby, for searches and reports."),
  MISSED_READ(
      "reads of rows that the site lacked",
      "If this lasts, `--pin` their tables, or give the caches more memory."),
  FALLBACK_READ(
      "reads that the site could not prove fresh",
      "They return to the site once home follows PostgreSQL and has copied their tables."),
  PREPARE(
      "preparing statements",
      "Keep connections open and reuse their prepared statements, or forward the request."),
  OTHER(
      "other statements",
      "If each request sends one, send it once for each connection, or forward the request."),
  UNANSWERED(
      "statements that PostgreSQL did not answer",
      "Look at the link, at PostgreSQL, and at whether home's pool is full.");

  static final Cause[] ALL = values();

  private final String words;
  private final String remedy;

  Cause(String words, String remedy) {
    this.words = words;
    this.remedy = remedy;
  }

  /** For a read that a cache has answered, be that with home's help. */
  public static Cause ofReadFrom(Place place) {
    return place.isLocal() ? SITE : MISSED_READ;
  }

  public String words() {
    return words;
  }

  /** Whole sentences, with commands in backquotes; empty if there is nothing to remove. */
  public String remedy() {
    return remedy;
  }

  @SuppressWarnings("EnumOrdinal") // It indexes sums, and the protocol version covers the order.
  int index() {
    return ordinal();
  }
}
