# Which of the admitted differences are bugs

The manual of release 0.3.0 admitted several wrong answers and holes. We held each against the promises. Nothing here was built, unless it says so.

## Bugs that were taken up later

[A lost key](bug-lost-key-kept-its-connections.md), [the chart's keys](bug-chart-shared-home-keys.md), [a table that came back](bug-taken-out-came-back.md) and [a lost seed](bug-seed-of-a-passing-function.md) have their own entries.

## Bugs that conflict with another promise

**A transaction's `now()` is that of its first statement in PostgreSQL.** PostgreSQL takes the time as it receives `BEGIN`, and nothing can set it. To have it earlier than the reply to `BEGIN`, that reply must wait for PostgreSQL. A site does not know at `BEGIN` whether a write will follow, so every transaction would take a round trip, and one that only reads is promised none.

**`application_name` is empty after `RESET`.** [A mend was built and taken back](bug-reset-blanked-the-name.md), since it cost a server process for each statement. A `RESET` that the client sends itself [is now mended](bug-name-blank-until-the-commit.md).

**An edited locale, new `tzdata` and rows written without WAL** leave no trace in the WAL or the catalog. Home can only sample for them, and a sample can always miss. The one sure way is to pass through every ordering of text, every use of a zone, and every table of a database with an extension.

## Not bugs

| What | Why |
|---|---|
| The forward port asks for no password | It stands where the application's own port would, and the application checks its users. |
| `login_staleness` lets a session read under old defaults | It is off by default, and its bound is the 2 s that any read has. |
| A withdrawn role keeps its sessions for 10 s | PostgreSQL lets it keep them for ever. |
| `--stateless` is taken on trust | It is the operator's word about code that nobody else can read, and the default pins. |
