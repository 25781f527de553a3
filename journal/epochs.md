# Epochs: proving that a cache's position is a point of the log

## The problem

A home that starts on an old copy of its disk cannot know it. It keeps its history's id, and issues timestamps that
overlap those of the log that was lost. The built-in database's follow the clock, so they overtake a cache at once. A
mirror's are WAL positions, so they overtake it later.

## Options

These were reasoned through. Only the last was built.

| Option | Verdict |
|---|---|
| A cache rejoins when a proof's timestamp is below its position | It misses a home that has overtaken it, and any cache that was down meanwhile. |
| A new history at every start of all home nodes | Sound for a lone node, but each plain restart would empty every site and every disk. It also misses two disks that go back beside a third that runs on. |
| A cache that is ahead tells home, which starts a new history | Until it has told, it and its neighbours have one id for two logs, and exchange rows. |
| A running hash of the log | Frames are joined, cut and summarised on their way, so a cache cannot compute it, and home would have to keep one for each timestamp. |
| **A random id for each tenure, with the timestamp at which it began** | Chosen. |

A process that starts can commit nothing until it has opened a tenure, so two logs that part never share an epoch beyond
the point where they did. Each opening already carried a random id, which only the first of a history used. So the Raft
log did not change. The store keeps the last 256 epochs beside the history.

## What the cache must compare

My first thought was to compare the log's position. That is not enough, since a cache keeps results and rows that are
*ahead* of its log, from home and from neighbours. Its position can be a point of the new log while one of those is not.
So `Branch` remembers the highest timestamp that it has let in by any way, and goes on into a later epoch only if the
earlier one lasted at least that long. Otherwise the next proof starts a new branch, and the cache joins afresh.

## Names

If the epoch simply took the place of the history's id, every change of leader would empty the sites. If the history's
id stayed and messages were only filtered, then kept answers, floors and the disk's views would outlive a rejoin, since
they compare ids. So a branch has a name of its own, which is the history's id within one cache. It is turned into the
epoch when a floor, an answer or a slice leaves the node, and back when one enters. What does not lie on the branch keeps
a foreign id, and the code for restores deals with it as before.

Every message names the last three epochs, and a proof sixteen. Without that, the first frames and answers of a new
leader would be foreign until a proof had arrived, and each failover would cost a round trip or a cache's memory.

## A snapshot of memory

A machine that is resumed from a snapshot of its memory is still in its tenure, so at first both logs have one epoch.
[That bug's entry](bug-resumed-from-a-snapshot.md) says what gives it away, and what remains.
