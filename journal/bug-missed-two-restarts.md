# A home node that had missed two restarts gave too low a token

**Found by** reading the fix for [a server that is not followed](bug-server-that-is-not-followed.md), and then shown on a real cluster.

**How it showed.** A follower was cut off from the others while PostgreSQL restarted twice. A write at its own port got a token that was 2^32 too low. An open `REPEATABLE READ` transaction that was handed it gave the old row, and no `40001`.

**Cause.** Such a node foresees one leap of the offset, and the others had made two. Its wait of 2.1 s covers new reads, but not an open snapshot.

**Fix.** PostgreSQL is the one thing that both sides still reach. Each home node names its watching connection `tidemark offset N`, and one that has no seal on that server reads the others' names four times a second (`SharedOffset`). It uses the highest.
Only sessions of home's own role count, which could drop the slot anyway.

That left two more forms, and we showed both.

- The others may die before the node has heard of them. A snapshot that began there with one of their tokens then seemed to cover every later write. So a node refuses a token that lies beyond what it can foresee.
- A site whose log is stalled foresees an offset of its own for `SHOW tidemark.token`. If home's token showed that to be too low, the site only waited 2.1 s. It now fails the group as it would for a lost connection.

| Other option | Against it |
|---|---|
| Count the restarts that the node sees itself | It cannot tell on which of them the others sealed, and a token that is too high gets `22023` for good. |
| Derive the offset from the server's start time | A promoted standby may have started before the primary that it replaces. |
| Refuse every statement on an unknown server | With two home nodes down, a restart of PostgreSQL would stop all writes. |

**Cost.** One `SET` a second from each home node, and four reads of `pg_stat_activity` while it has no seal on the server. At a lone survivor that has missed two restarts, a session with a newer token gets `53000`,
or `08006` inside a transaction, until another home node is back. A `SHOW tidemark.token` that follows other statements in its group gets `08007` or `72000` at a site that has missed two, or has no catalog yet.

**Tests.** In `FailoverTokensTest`, `aHomeNodeThatHasMissedTwoRestartsGivesATokenThatIsNewerThanASnapshot`, `oneThatOutlivesTheOthersUnawareTakesNoTokenThatItCannotOutdo` and `aSiteThatHasMissedTwoRestartsShowsNoTokenThatIsTooLow`. Each form was seen to give the old row or the low token before.
