# A status page that tells the truth

## The problem

The first page was tried in a browser, as an operator would use it, during faults. It was at its most
reassuring when things were worst. Most of its faults were of three kinds.

**It forgot.** The leader kept each node's last report in memory for ten minutes. After that, or at once
if the database restarted during a cut, a dead site was simply not listed, and all the rest was green.

**It gave figures, and left the conclusion to the reader.** A lagging partition was one red square, with
its number in a tooltip. A cut-off node did not say that it refused reads. "Trouble" meant only "not
ready", so a node two minutes behind sorted as healthy.

**It showed what it did not know as if it knew.** A silent node had 0 refusals a second. A dead node's
page kept its green figures. Queries were ranked by their calls since the node started, so the one
that had just become hot, which is the one that an operator has come to find, was not listed.

## The roster

Something has to remember which nodes ought to exist. Only the last of these was built.

| option | why not, or why |
|---|---|
| Operators list the caches at each replica | A cache needs only the database's addresses today. A second list would be wrong in just the case that matters, a node that somebody forgot. |
| Leave it to Prometheus's `up` | A cut-off node may answer its scrapes, and service discovery drops dead targets. The page and the command would still be green. |
| A table, or a new kind of Raft entry | Replicated for free, but it changes the stored format, a mirror's store has no writer but the mirror, and status would depend on the commits that it is there to watch. |
| A file at each replica, which they exchange | The format is untouched, since an absent file is an empty roster. It needs a rule for merging. |

An entry has a name, a site, an epoch and a forgotten flag, and the higher epoch wins. Forgetting leaves
the entry there, so a replica that was down cannot bring the node back. A tie keeps the node.

The first design raised the epoch only when the flag changed. On paper it loses a node: the leader
forgets it and dies before telling the others, the node reports to the new leader for a while and dies
too, and the old leader's return then erases it. So every report raises the epoch, to the wall clock
or to one more than before. The same number then says how long a node has been missing after a
restart. A wrong clock can misstate that time. It cannot hide a silence, which is judged on the
leader's monotonic clock.

A replica saves and sends its roster when a node appears, falls silent or is forgotten. It also sends it
every 5 s and saves it every 30 s. `--forget` is answered without waiting for the disk. A crash in that
moment leaves the node missing, which is the safe way to be wrong. A damaged file is logged and ignored,
because a status page must never keep a database from starting.

`dev` deletes the rosters when it starts. Otherwise each change of `--sites` would leave nodes missing.

## One list of problems

The node turns figures into sentences, and the page and the command only print them, so the two cannot
disagree. Nodes of a site that share a trouble share a sentence, or a site of 150 would fill the screen.
The table of nodes is sorted by the problems that name them, so there is no second idea of trouble.

## What the new page still got wrong

These were found by running clusters, breaking them and reading the page, or by asking what it would
say of an idle one. The first two had passed the browser tests.

- **With PostgreSQL stopped, the cause came sixth.** Above it were red boxes saying that each node
  refused reads, one of which blamed the lack of a leader while the page's header named the leader. Now
  the mirror's trouble comes first, and the unreadiness that follows from it is not listed.
- **A site read "Local 100%" while a third of its reads went to PostgreSQL.** Passed-through reads never
  reach the cache, whose counters the page used. `TidemarkReadsGoingHome` was blind in the same way.
  Both now count passed-through reads and kept answers.
- **"Nothing is wrong" stood above "eu-1 is cold, with 5% of its rows".** Cold caches and copies had been
  notices, since they pass by themselves. But they are why reads are slow, so they are warnings.
- **A cache that nobody had read from would have been cold for ever.** Its warmth is 0 when it plans no
  rows. It is now a dash, and the alert needs `tidemark_planned_indexes` too.
- **`--forget db-1` advised stopping the replica** and trying again, which would then have been refused.
- **A cut-off node advised that its reads "go home"**, because its log was behind as well.

## Statements

`tidemark.queries` already had rates that fade in seconds, so the page now carries those figures whole,
histograms included, and merges them: an average of nodes' medians is no median. The cache's own tally
remains only for invalidations. It had the same fault of ranking by lifetime counts, and is now emptied
each second. Ranking by rate alone hides a rare statement that costs 250 ms behind busy local ones, so
half as many again are chosen by how often they leave the site.

## Drawing in place

Tables were rebuilt each second, which ended any selection and tooltip. Keeping the elements is not
enough. Setting a text node's value ends a selection inside it, and "for 12 s" changes every second, so
only the characters that differ are replaced. Moving a row ends one too, so rows keep their order while
one is selected. On a narrow screen each row becomes a card, since a table that scrolls sideways hides
just the columns that matter.
