# Taking a table or a statement out of the sites

An operator who distrusts one answer needs it to come from PostgreSQL now. The only way was `exclude` in every home node's file and a SIGHUP. That throws away the table's copy, comes undone if one file is missed and its node leads, and cannot name a statement.

## Where the list lives

| Option | |
|---|---|
| In PostgreSQL, as a comment or a table | Durable, and the least code. But many applications log in as the tables' owner, which is also home's role, so they could edit it. |
| The name of a replication connection, as `postgres pause` does | No pooled client can forge it, but it ends with the connection. |
| In the mirror's store | It is replicated already, but a mirror may be thrown away and rebuilt. |
| **A file on each home node, and a copy in every node's memory** | Chosen. Changes come through the HTTP port, whose users are Tidemark's own. |

The mirror needs no quorum, so the list must not either. Each entry is the last word on one subject, and copies merge by time. A node stamps an order later than any that it knows, so a clock that is behind cannot lose to an order that its node has seen.
Every node sends the home nodes a digest of 17 bytes each second, and two that differ swap their lists. The last 1,000 entries that were put back are kept, so that a node which returns with an old file does not take them out again.

## How sites obey

Each cache could have obeyed its own copy. That needs a new check on the short way for repeated calls, and gives no moment at which all sites are known to obey.
Instead the leader puts the list into the catalog. Every verdict, prepared statement and footprint already goes by the catalog's version, so a hit pays nothing, and the bound on staleness does the rest.
The command waits until a strong read of the catalog shows the change, and then 2 s more. By then a site has it, or refuses reads.

A table's name stops leading to its rows, as for a table in doubt, which covers views, policies and functions that read it. Its rows stay and follow the log.
A statement goes by its shape, less its case, spaces, commas, brackets and minus signs, and less its values with their casts. A shape that has lost its middle matches by its two ends. That errs wide, which costs only round trips.

The first key took for a value only what a shape hides, which is strings and numbers. An independent test found that sites went on answering a statement with `false` for `true`, `NULL` for a string, or one more row or `'...'::uuid` in a list, as drivers send them that write values into the text.
It also compared 600 characters at each end of two shortened shapes. Where spaces were two fifths of the text, those reached the hash in the gap, and any other length of a list escaped.

A site's standby is PostgreSQL, and may still answer both.

## What was tried

Three home nodes, and two caches at each of 40 and 200 ms:

| | |
|---|---|
| `take-out --table`, with the JVM's start | 3.2 s, and the next read at the farthest site came from PostgreSQL |
| The leader killed, wiped and started again | All 120 reads of the table and all 120 of the statement came from PostgreSQL, and all 120 of a third table did not. The three files ended equal. |
| An order at a site that was cut off | The command said that home had not confirmed it. It took effect after the heal. |
| 200 s of load on nine nodes, with 15 kills, pauses and cuts, and a table taken out 13 times | All 21,292 of its reads between a confirmed order and the next came from PostgreSQL. No read was too stale. |
| Every node restarted | Still out. After `--put-back`, the first read was the node's own. |

A wrong guess: the list was first appended to the catalog's definitions, to be read if any bytes were left. But the numbers of dropped partitions follow them, so no mirror with a table could be opened. Catalogs with a list now have a form of their own, and the others keep their bytes.

## What is left

A table could come back after a rename, an upgrade or a lost file, which was [fixed later](bug-taken-out-came-back.md).
A new leader compares a table that is out, since its catalog does not vouch for it.
