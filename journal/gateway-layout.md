# The gateway's layout

## The problem

A review counted 85 of the journal's 279 bugs between `Router` and PostgreSQL. Home's half of that way was one package, `tidemark.pool`, with 56 files for lending, logins, the protocol and tokens.
Nearly every class held the `Pool` and took from it whatever it liked. Its module depended on the mirror and so on the store, so nothing showed that a write needs neither.

## The modules

| Module | Has | Sees |
|---|---|---|
| `home/postgres` | Connecting, reading the catalog, and setting up | Neither of the others |
| `home/mirror` | The stream, the seals and the copies | `postgres` and the store |
| `home/gateway` | All that was the pool | `postgres` |

The gateway's imports showed where to cut. It used nine classes of `connect`, `catalog` and `admin`, and those three packages needed one function of the store, to write a file durably. That is now `DurableFiles` in `core`.
The other cut was a new module under both, with only what the gateway uses. It would have torn the tripwires from the catalog's reader, and the clearances from the publisher.

The mirror's packages kept their names, `tidemark.postgres.mirror` and so on, because its write path was being rebuilt at the time. `origin`, which has only contracts, moved from `home/` to `engine/`, and so `cluster/` imports nothing from `home/`.

## The packages

They form a line, which `tidemark.gateway`'s `package-info.java` gives in the order that a statement takes. `ArchitectureTest` allows no cycle. Seven references pointed the wrong way: three constants, an error's constructor,
the pool's ownership of `Profiles`, a `Transcript` in `LastValues`, and `Restoration`'s use of a whole connection where it needs one method.

## What it cost

Some 300 classes and members became public, mutable fields among them, since Java has no visibility between a package and the world. Hiding them again would take the module system, which the launcher's class path does not use.
The move changed no behaviour, and was made by a script, so that work in flight could be carried over.

The gateway still gets its tokens' offset from the mirror, through the interface `Timeline`. That is now the only tie to cut.

## The same elsewhere

`sql.plan` had 78 files in one cycle around `Compilation`. The choice of a join needed only nine of its methods and six of `Subqueries`, which became two interfaces, and so it is now `plan`, `planner`, `write`, `bind`, `join` and `footprint`.
`routing.state` became `proofs`, `requests`, `kept`, `state` and `session` with no change of code. `Exchange`, `Residue` and `Admissions` got named states. `Passage` followed.

`Pool` (1,056 lines), `Exchange` (over 900) and `Passage` (842) were later split by job, to about 520, 690 and 610. The parts still reach back into their owner, since lending, dialling and closing each set off the others.
One pass for all four readers of texts was weighed and not built. `Traits` streams on the site's loop and keeps no words, and `TextScan` needs them all. They share the rule instead, in `TextSummary`, and comparing their copies [found three lost updates](bug-code-after-the-last-look.md).

Older entries use the old names.

| Was | Is |
|---|---|
| The site's `Gateway`, `Offstage` | `Uplink`, `RehearsalUplink` |
| `PoolServer`, `PoolService`, `PoolThread` | `GatewayServer`, `GatewayService`, `GatewayThread` |
| `Queue`, `Opener`, `Sips`, `Watches` | `WaitQueue`, `FirstMessages`, `PausedReader`, `CatalogWatches` |
| `Interim`, `Presumed`, `Witness`, `Endowment` | `InterimProof`, `PresumedReads`, `CollisionFinder`, `FixedAtLogin` |
| `Reach` of the pool, of imprints and of the store | `Consequences`, `Overlap`, `RaftPosition` |
| `Succession` of primaries and of tables | `PrimaryChoice`, `RowFate` |
| `Footing`, `Forework`, `Reckoning` | `RowBasis`, `TableDraft`, `Settlement` |
