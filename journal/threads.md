# One process to a machine

## The problem

A cache served from one thread, so a machine ran one process for each core. Each followed the whole
log, compiled and collected for itself, and either held its own copy of the rows or hopped to a
neighbour. [The machines' runs](machines.md) showed the price: five caches with a copy each had a p99
of 1.5 ms at 48,000 reads a second, and 10 ms when they shared one copy and hopped.

Threads could not simply be added, because reads wrote. A read repeated bulk updates on pages, moved
eviction counts and page hints, advanced shared notes about the log, and extended results' proofs.

## How readers and the log's thread share pages

| option | what became of it |
|---|---|
| A lock that readers hold by turns with the writer | Reasoned, not built. With a loop on every core, the writer wakes by preempting a reader that holds the lock. One descheduled thread then stops all of them, which is exactly the tail that we are paid to avoid. |
| Read without care, and check afterwards | Reasoned, not built. The executor would decode torn rows, and a torn length can ask for a gigabyte. |
| An immutable directory for each frame | Reasoned, not built. Page hints point past the tree, straight at a page, so they would have to go. |
| Copy every changed page | Built (`4fab224`, with `-Dtidemark.copyPages=true`). |
| **Overwrite short rows in place; copy a page only when its keys or lengths move** | Built, and kept. |

Following 28,500 writes a second over 223 MB of rows, as the share of one core taken by the whole
process. Each line is one 8-core AMD EPYC virtual machine that ran both, in alternating order.

| machine | in place | copying |
|---|---|---|
| 1 | 13.5% | 22.8% |
| 2 | 12.4% | 20.4% |
| 3 | 11.7% | 17.6% |

A copied page lives long enough to be promoted, so the collector pays for it several times.

Neither design keeps old versions of pages. We began by drawing version chains with epochs to free
them, and then saw that the recent log already is one: it holds each change's old row, chained by key.
A reader whose page has moved past its timestamp undoes the later changes on a private copy. That was
already the code for pinned snapshots, so the two became one path.

An overwrite needs only one word. The writer logs the change, raises the page's timestamp, and then
writes the row. A reader copies the row out and then looks at the timestamp. If that is still at or
below its own, the copy is whole; if not, the log has the row that it wants. Nobody spins, and a writer
that is descheduled halfway through a row holds nobody up. Rows over 256 bytes are never overwritten,
so that readers need not copy them.

What else reads used to write:

| | now |
|---|---|
| Bulk updates, repeated on a page at its next read | The reader repeats them on a copy of its own rows, and one scan in 32 asks the writer to do the page. |
| Page hints and eviction counts | Still written by anyone, without order. A hint is checked by whoever follows it. |
| Notes shared by a city's searches | Behind a lock that is only ever tried. A reader that fails looks at the stamps itself. |
| The end of a result's proof | Raised by compare-and-set. Every end was proved from an earlier one, so the highest is right. |

## Results: shared, or for each loop

Both were built (`4fab224`, with `-Dtidemark.resultsPerLoop=true`). Fernway at scale 0.1, 40,000 reads a
second on four threads, on three more such machines:

| machine | cores used, shared | for each loop | p99 in ms, shared | for each loop |
|---|---|---|---|---|
| 4 | 2.20 | 2.17 | 161 | 12 |
| 5 | 2.18 | 2.38 | 24 | 11 |
| 6 | 2.31 | 2.54 | 27 | 29 |

The tails say nothing: the generator shared four cores with the database and was itself 5 to 16 ms
late at its p99, most of all in the worst run. We kept shared results. They took 9% less processor
time on two machines of three, they need a quarter of the memory at four threads and a sixteenth at
sixteen, and a result that came from home serves every loop.

## Long queries

A query used to hold its thread for up to 50,000 rows, however wide they were. Since any thread can now
read the rows, a loop gives up after a millisecond and a worker starts again. Starting again wastes that
millisecond, so a statement that overruns three times running goes straight to a worker. Suspending the
run would waste nothing, but the executor pushes rows through nested calls and has no state to save.

## Keeping the loops even

Dealt in turn, connections left four loops with 31, 20, 19 and 15% of the work on the `tracker`
workload, because pools use their first connections most.

| option | what became of it |
|---|---|
| Choose the idlest loop when a client connects | Not built. A connection is idle when it arrives. |
| Move a connection, and rebind its session to the other loop's buffers and backend | Not built. Both kinds of session, their pipes to home and every reply still in flight would have to know about moves. |
| **Lanes: event loops with no thread, which pass whole from one thread to another** | Built. Nothing above the transport knows. |

A lane is one of Netty's event loops to everything that uses it. It registers its sockets with the real
loop that carries it, and registers them again when it moves. Building it showed a fault that threads
had already brought in: connections' memory was divided evenly among the loops, so on 32 threads one
30 MB result would have been over its loop's share. The budget is now the node's.

## What the tests found

- The simulator, once its clients went through the hand-over between threads, failed one seed of 300.
  An answer was checked against the recovered watermark on the node's thread, the node rejoined, and
  the answer then reached its client. It is now checked again where it arrives.
- Lincheck's model checker cannot follow views of byte arrays, which pages and the log are made of, so
  we use its stress mode. It caught both faults that we planted in the overwrite: no look at the
  timestamp after the copy, and the timestamp raised after the row.
- Four real threads against a replayed database caught a page read without undoing, but not the
  first of those two, nor logging a change after its page. The window is too short for a test of that size.
