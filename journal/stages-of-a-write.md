# The stages of a write

## The problem

`Tenure`, `Job`, `Turns`, `Reservation` and `Speculator` called each other in circles. Where a write
stood could be told only from which callback was pending. That mattered once writes had to be
cancelled, since a cancellation must be right wherever it lands.

## Options

1. **One class with a switch over states and events.** The table would be the whole truth, but a job's
   steps alternate between two threads and carry their own data. The class would be as large as the five
   together. Not built.
2. **Named stages, checked at each step.** The code stays in the order in which things happen. Each
   step calls `Request.enter`, and `Stage.leadsTo` is the one table of legal transitions. A step that
   it lacks throws, in production too.

We built the second. `UnwantedWritesTest` gives writes up at random moments over 150 seeds, and the
simulator passes through the same checks.

Names did not remove the circle: a job still held its tenure, and used over a dozen of its methods. What it
needed was of two kinds. The ways in which a part ends went to `Ledger`, and what jobs share went to
`JobCommons`. Calls now run one way, from the tenure to a job to the ledger. `Turns` and `Reservation`
only hold tasks, and `Speculator` hands its attempts back through an interface of three methods.

`Database` was split in the same spirit, into `CommitLog`, `Snapshots` and `Writes`. The feed depends on the
first alone, so its tests no longer fake reads and writes.
