# A cut inside a pipeline lost a confirmed setting or lock in silence

**Found by** a tester of the clients.

**How it showed.** A client took an advisory lock, or committed a `SET`, and read the answer after a `Flush`. The site was cut off before the `Sync`. The client got `72000`, "try again", and went on without its lock or setting.

**Cause.** The site ended a session on a loss only if it knew PostgreSQL to hold something for it, and home tells of that only at the `ReadyForQuery`.

**Fix.** Until then, a confirmed statement that commits, changes the session or calls a routine that is not known to only read counts as having left state (`Traits.mayLeaveState`). A loss then ends the session, with `08006` or `08007`.

**Cost.** A pipeline that is cut after such a statement loses its session even if it had left nothing.

**Tests.** In `OutcomesTest`: `aLossEndsASessionWhoseStateWasConfirmedInTheSameGroup`, and `aSettingThatTheSiteHasConfirmedIsKeptThroughALoss`, which passed before too.
