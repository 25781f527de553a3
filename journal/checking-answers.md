# Checking answers while measuring speed

## The problem

A cache is easy to make fast by making it wrong, and the races that make it wrong show only under
load. So the load generator must judge the very answers that it times, at a million a second, with
writes in flight from several machines and no clock that they share.

## Options

These were reasoned, not measured.

| option | why not |
|---|---|
| Ask the database again at the answer's label | It doubles the load on the thing being measured, so only a sample is affordable. Caches and the database share one executor, so its bugs would agree with themselves. |
| Put a version or checksum in each row | It shows that a returned row once existed. It cannot show a row that is missing, such as the hotel that became cheapest, and that is the typical invalidation bug. |
| Record everything and check afterwards | Tens of gigabytes at full size, and a wrong answer is found minutes late. |
| Have every generator derive the same writes | The commit timestamps still have to be exchanged, and they are the part that cannot be derived. |
| **A model inside the generator** | Chosen. |

## The model

The loaded data is a function of the seed, so it takes no memory. The model stores only what writes
change: a chain of versions for each changed value, and the inserted rows. Each query has a few
lines of Java that compute its rows from the model at a timestamp. Writes are replayed in commit
order as operations ("take a room if one is left"), not as recorded values, so a lost update or a
wrong commit order shows up in later answers.

The models are checked in turn: a test runs 1,500 writes and 3,000 reads of each workload against
PostgreSQL and demands equal bytes.

## When an answer can be judged

An answer labelled `L` needs every write that committed at or below `L`, and some of their replies
are still on their way from a site 250 ms off. Waiting a fixed time would be wrong exactly when
things are slow. Safe time gives a rule with no clock in it: a write commits above every timestamp
seen before it was sent. Each write notes the highest timestamp seen so far, and a generator's record
is complete through the note of its oldest write in flight. Generators stream their commits and that
mark to each other, and an answer is judged once every mark has passed its label. The rule is itself
checked: a commit below its note fails the run.

The 2 s bound needs no shared clock either. Each thread samples the highest confirmed commit, and a
read's label must reach the sample taken 2 s before it began.

## Writes of unknown outcome

Such a write may have committed at any time after its note, or may yet. Trying both outcomes at
every possible place multiplies with each further one. The model instead marks the values that it
could touch as in doubt from the note onward, and counts the answers that read them. This never
blames a right answer, and the count shows how much went unjudged. The cost is that doubt never
clears within a run, and one doubtful night of a hotel takes its city's searches for that night with
it.

Plain PostgreSQL has no labels, and falls out as the case where every write is in doubt.

## Runs on changed data

A file of earlier writes would be incomplete whenever a run was killed, and would then blame right
answers. So a run reads the changing columns back from the database and starts from those. It trusts
the database for that starting state only; the first run after a load trusts nothing.

## The generator's own jitter

At 60,000 reads a second the generator ran up to 240 ms late (p99) on a virtual machine. The first
guess was the checker's cache misses, which led the Java profile. But the checker's thread spent
nearly four times as long in the kernel as in Java: ZGC was growing the heap, at a page fault for
every 4 KB. With a 1.5 GB heap touched at start, p99 lateness was 0.47 ms on the same busy machine.
