# Prepared statements lived longer or shorter than in PostgreSQL

These were known from reading, and a tester of sessions showed two of them.

- A `Parse` that PostgreSQL skipped after an error still ended the unnamed statement. The site took skipped messages for failed ones, and a failed `Parse` does end it. They are now told apart. A group that uses the unnamed statement of
  an earlier, unanswered one waits for that answer, since until then nobody knows which text it would run.
- A `Query` left the unnamed statement alive if its `Parse` was still unanswered. The `Query`'s change now takes its turn with the others.
- A statement that was never described ran after its result's type had changed, where PostgreSQL gives `0A000`. The site now notes a named statement's columns at its `Parse`, and asks PostgreSQL for them unseen if it must.

**Cost.** A pipeline that parses the unnamed statement once, and binds it in later groups, takes one more round trip. So does the first run of a named statement that is not described, where a kept answer would have done.

**Tests.** In `OutcomesTest`: `aSkippedParseLeavesTheUnnamedStatement`, `aQueryEndsAnUnnamedStatementWhoseParseIsUnanswered` and `aStatementKeepsItsResultTypeThoughItWasNeverDescribed`.
