# Modules and names

## The problem

A review found little dead or copied code, but four things that stood in a newcomer's way.

- About 16,000 lines of the built-in database lay among the mirror's store and the sessions.
- `server/frontend` had 35,000 lines, of which the ports were 5,000.
- A site's standby depended on the whole gateway, for 8 classes.
- Many classes had names that only their authors could read, and "proof", "lease", "doubt" and "seat" each meant several
  things.

## What moved

We worked from the graph of which class names which, and not from the packages' names. That showed two knots that the
review's list had missed.

| From | To |
|---|---|
| `store.commit`, `txn`, `raft`, `recovery` | `builtin/database` |
| `frontend.routing.builtin`, `frontend.copy` | `builtin/session` |
| The rest of `frontend.routing`, and `uplink`, `queries` and `wire` | `server/session`. `routing.session` is `session.base`, and `routing.proofs` is `session.verdicts`. |
| `gateway.connection`, `effects`, `session`, `passwords` | `home/pgclient` |
| `testing/bench`, `testing/check` | `tools/` |

**The first knot:** a mirror is a `Replica` too, and `Replica` reached all of the built-in database's transactions through
its `Sequencer`. The sequencer needs only two calls of them, so these became the interface `Writer`, and
`BuiltInReplica` hands one in.

**The second:** a mirror of release 0.2 kept a Raft log, which today's mirror replays once when it opens that folder. So
the five classes that read such files stay in the store, as `store.raftfiles`, and the store keeps Ratis's server jar. Only
its gRPC part went with the built-in database.

**What did not move.** `sql.write` and `sql.system`, 2,600 lines, serve only the built-in database. But the binder asks
`system` about casts, functions and tables in five classes, so a seam would add more code than it takes out of anyone's
way. They are packages of their own, which nothing but the binder and the planner names.

The ports still depend on `builtin/session`, since a port opens either kind of session.

## Durations

Of some 700 named durations, 25 carry a promise. They now derive from `Promises`, and no value changed. The others that
happen to be 2, 5 or 10 s are periods and memories, and would be wrong to tie to a promise.

## Names

Older entries of this journal use the names on the left. Where two classes had a name, the one that went is the one
whose job the word did not tell. `Proofs` remains in the feed, for home's proofs of freshness.

| Was | Is |
|---|---|
| `Abandoned` | `AbandonedProcesses` |
| `Allowance` | `ConnectionQuota` |
| `Answering` | `GroupProgress` |
| `Arrears` | `RelayLag` |
| `Aside` | `BackgroundQuery` |
| `Bearings` | `ServerHistory` |
| `Calls` | `ConnectAttempts` |
| `Choke` | `LinkCongestion` |
| `Conduit` | `HomeStream` |
| `Consultation` | `StandbyRun` |
| `Course` | `PredictedStatus` |
| `Courtesy` | `LoopSharing` |
| `Departure` | `PassReason` |
| `Deputy` | `PeerTerminator` |
| `Doings` | `TransactionEffects` |
| `Doorkeeper` | `BypassSwitch` |
| `Doubt` | `Discrepancy` |
| `Doubts` | `WritesInDoubt` |
| `Encounters` | `ConflictTargets` |
| `Errand` | `BlockFetch` |
| `Errands` | `ParserTasks` |
| `Findings` | `StandbyAnswers` |
| `Groundwork` | `Preplanning` |
| `Guise` | `SessionIdentity` |
| `Harm` | `WriteGuess` |
| `Hauls` | `ComparisonTurns` |
| `Hearing` | `QueryExchange` |
| `Hearsay` | `HistoryExchange` |
| `Hurry` | `TimeoutOverride` |
| `InterimProof` | `InterimReview` |
| `Judge` | `PortableQueries` |
| `Kinship` | `LineageCheck` |
| `Lease` | `PooledSession` |
| `Leases` | `LiveRelays` |
| `Likeness` | `ServerTraits` |
| `LikenessServer` | `TraitsServer` |
| `Lookout` | `GraphKeeper` |
| `Looks` | `RoleLookups` |
| `Odds` | `FailureBackoff` |
| `Patience` | `RunBudget` |
| `Proof` | `Equivalence` |
| `Proofs` | `SharedVerdicts` |
| `Proving` | `CommitChecks` |
| `Pulse` | `HeartbeatSender` |
| `Rebuffs` | `ConnectBackoff` |
| `Recall` | `KeptAnswerRun` |
| `Respite` | `FallbackThrottle` |
| `Rosters` | `PeerProcesses` |
| `Seat` | `StandbyConnection` |
| `Seats` | `StandbyPool` |
| `Seconding` | `PeerWritesInDoubt` |
| `Sightings` | `OtherClusterWatch` |
| `Stock` | `ConnectionStates` |
| `Trickle` | `WriteCoalescer` |
| `Understudy` | `WarmUpClient` |
| `Veto` | `ForcedFailure` |
| `Vigil` | `ReplyWatchdog` |
| `Visit` | `StandbyQuery` |
| `Visits` | `StandbyQueries` |
