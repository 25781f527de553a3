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
change: each changed value, and the inserted rows. Each query has a few lines of Java that compute
its rows from the model. Writes are replayed in commit
order as operations ("take a room if one is left"), not as recorded values, so a lost update or a
wrong commit order shows up in later answers.

The models are checked in turn: a test runs 1,500 writes and 3,000 reads of each workload against
PostgreSQL and demands equal bytes.

## When an answer can be judged

An answer labelled `L` needs every write that committed at or below `L`, and some of their replies
are still on their way from a site 250 ms off. Waiting a fixed time would be wrong exactly when
things are slow. Safe time gives a rule with no clock in it: a write commits above every timestamp
seen before it was sent. Each write notes the highest timestamp seen so far, and a generator's record
is complete through the note of its oldest write in flight. An answer is judged once every
generator's mark has passed its label. The rule is itself
checked: a commit below its note fails the run.

The 2 s bound needs no shared clock either. Each thread samples the highest confirmed commit, and a
read's label must reach the sample taken 2 s before it began.

## Writes of unknown outcome

Such a write may have committed at any time after its note, or may yet. Trying both outcomes at
every possible place multiplies with each further one. The model instead marks the values that it
could touch as in doubt from the note onward, and counts the answers that read them. This never
blames a right answer, and the count shows how much went unjudged.

At first doubt never cleared, and one doubtful night of a hotel takes its city's searches for that
night with it. In a ten-minute run at full write rate, about 2,200 such writes left 6.6M of 49M
answers in doubt. Accepting each of the possible versions would check more, but it has the same
multiplication, and bookings do not overwrite what they touch. So the doubt is now **settled**
(76370fc). The database starts no write that is over 10 s old. After 20 s the hub reads that write's
rows at one snapshot, and enters what it found in the order at that snapshot's label. A value leaves
doubt when its last doubtful write is settled. The database is trusted for those few values.

Plain PostgreSQL has no labels, and falls out as the case where every write is in doubt.

## Runs on changed data

A file of earlier writes would be incomplete whenever a run was killed, and would then blame right
answers. So a run reads the changing columns back from the database and starts from those. It trusts
the database for that starting state only; the first run after a load trusts nothing. With several
generators only the hub reads them, and sends on the values that differ. A run without writes does
not count as an earlier run.

## From nine generators to 75

Nine generators each streamed their writes to all the others. In that run 9.1M of 49M answers went
unchecked, and a generator that died would have ended all checking, since its mark stops.

| option, all reasoned | copies of home's writes on a far link | why not |
|---|---|---|
| All to all | 15 | 5,550 connections, on machines that manage 30,000 packets a second. |
| Follow the database's own log | 1 | The checker would believe the thing that it checks. |
| Send the answers to one checker | 0 | It would get 1.2M answers a second. |
| **A hub orders the writes; a tree in each site passes them on** | 1 | Chosen (76370fc). |

The stream is numbered, so a generator whose parent dies asks the next ancestor from where it was.
The hub also merges the histograms. A generator's own file took 1.1 KB a second compressed, at only
1,000 reads a second, so 75 of them would have passed 70 MB in a quarter of an hour.

**A dead generator's last writes** are worse than unknown: nobody knows which rows they touched, so
every later answer could be blamed. The hub could have derived them from the seed, but only by
repeating that generator's threads draw for draw. Instead each generator draws its writes 4 s early and
announces them. When it dies, whatever it announced and did not report is of unknown outcome, and is
settled as above. Sending does not wait for the hub's acknowledgement, because the load must not
depend on the checker. The price is a false alarm, never a missed one, if an announcement is over 4 s
late just when its machine dies. The hub's own death is not survived: that needs an election.

Five generators on one machine rehearsed this. The one that relayed for its site was frozen in
mid-run: 179,359 answers were right, none wrong, 3,581 in doubt, and its own last 5,183 unchecked. An
`UPDATE` made behind the generators' backs was caught by all three that read.

## A model without history

The model kept a chain of versions for each value, 24 bytes for every write, for ever. But an answer
whose label is below its freshness floor is already wrong. So the replay can stay behind the lowest
floor of any read in flight, and take the answers in order of label as it passes them. The model is
then one array of at most 584 MB at scale 1, and the inserted rows.

| scale 1, 30,000 writes and 20,000 answers a second, no network, two runs each | versions | none |
|---|---|---|
| the checker, % of a core | 27, 41 | 22, 27 |
| live heap after five minutes, MB | 910, and growing with every write | 735, growing with inserts only |

**We expected the generator to become several times cheaper, and it did not.** Against one cache at
12,000 reads a second, it made 16,200 and 21,000 reads per CPU second before, and 15,600 and 19,000
after: the same, within this machine's noise. In a profile the checker was 13% of the process, and
sending, receiving and sleeping about half. A generator that wakes for each read pays for cold caches
as a node does. `--tick 500`, which sends ten times less often, gave 17,400 and 19,200. Only
pipelining would cut the system calls, and that changes what is measured. So allow a generator one
core for each 15,000 reads a second, and a quarter of one for checking at scale 1.

## The generator's own jitter

At 60,000 reads a second the generator ran up to 240 ms late (p99) on a virtual machine. The first
guess was the checker's cache misses, which led the Java profile. But the checker's thread spent
nearly four times as long in the kernel as in Java: ZGC was growing the heap, at a page fault for
every 4 KB. With a 1.5 GB heap touched at start, p99 lateness was 0.47 ms on the same busy machine.
