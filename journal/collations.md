# Collations

## The problem

Most databases are `en_US.UTF-8`, and nearly every list in an application is ordered by a name. The mirror
orders text by its bytes. Of 100,000 random pairs, byte order, `java.text.Collator` and ICU4J each put 11
to 30% otherwise than glibc's `en_US` does, so none can stand in for it. Equality and a `LIKE` prefix
matched the bytes under every deterministic collation.

## Order: call what PostgreSQL calls

A node calls `strcoll_l` or `ucol_strcollUTF8` through Java's foreign function interface, and breaks ties
by the bytes, as PostgreSQL does. Sort keys from `strxfrm` would be quicker, but glibc's have disagreed
with its own comparisons.

The node's library may differ from the server's. Equal version numbers are not enough, since distributions
patch them. So home has PostgreSQL sort a fixed sample and sends the hash, and a node orders text only if
its version and its hash both match. That is evidence and not proof, and `--audit` is the check behind it.

A value that is to be ordered is wrapped (`Collated`), and the wrapper carries its comparison. Sorting,
`min`, windows and `<` then need no knowledge of collations, and the planner cannot choose an index for
such an order by mistake. Enums use the same wrapper, with the label's position.

## Case: ask PostgreSQL

`lower` differs between providers and versions. Home has PostgreSQL map every character that can have a
case, once for each run of the server, and sends the table. Sites need no library for it. A letter whose
case depends on its neighbours, such as a final sigma under ICU, is marked, and meeting one sends the
query through.

## Indexes stay in byte order

Keys in a locale's order would make `ORDER BY name LIMIT 20` a short scan. But stored keys would then
depend on one machine's library, and home and every cache would have to agree on it for good. We left the
keys alone, so equality and prefixes stay cheap everywhere, and order costs a sort.

The first 20 of 40,000 names took 9.1 to 9.9 ms under `en_US` and 5.7 to 6.5 ms under `C`, where PostgreSQL
without an index took 6.2 to 9.0 and 6.7 to 8.1 (medians of three runs, on a busy machine).

On a large table that would be far slower than PostgreSQL's index, and right but slow is no gain. So from
50,000 rows a site declines a query that reads the whole table where PostgreSQL may have a better index
(`LackingIndexes`). PostgreSQL's answer to it is then [kept](kept-answers.md).
