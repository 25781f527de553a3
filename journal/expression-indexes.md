# Indexes on expressions

## The problem

`lower(email) = $1` is how most applications find a user, and Django writes `iexact` with `upper`. The mirror had no
such index, so on a large table the query went to PostgreSQL. Its kept answer helped little, as each user is a new value
and each write to the table drops them all.

## Options

None was timed. They were judged by what can go wrong.

| Option | Against it |
|---|---|
| A hidden column that home computes | A new index would rewrite every stored row, and send every row through the log. |
| Key the index by the executor's value of any expression | Every node computes keys, also as it applies the log. An expression can fail there, or need a collation that the node lacks, and a change of locale would silently move stored keys. |
| **A few forms of key that cannot fail, and that may be coarser than the expression** (`KeyForm`) | Chosen. It covers only `lower`, `upper`, `->>` on `jsonb`, and the first two around the third. |

A scan reads the range of its value's key and still tests the condition. So a key has only to be equal wherever the
expression is. That lets one fold serve `lower` and `upper` in every collation, and lets keys stop at 128 characters. It
works a character at a time, so `LIKE 'abc%'` and `ILIKE` use the index too, though PostgreSQL's `ILIKE` does not.

The fold is not trusted. Sites have PostgreSQL's own mapping of each character, and use the index only if no character's
fold changes under it. A mapping that drops accents fails that check, and leaves the query to PostgreSQL.

The first idea was to keep only ASCII, which no version of Unicode can change. All Russian or Japanese names would then
have had one key. Java's whole mapping depends on the JDK, since old letters still gain capitals. So the fold keeps the
ranges that are settled, and drops other characters.

## What it gave

A million users, a site 250 ms away with the table pinned, one client and a random user for each call, on a VM of 8 cores.
Every answer was checked.

| Median, ms | PostgreSQL | Site, before | Site, after |
|---|---|---|---|
| `lower(email) = ?` | 0.14 to 0.19 | 260 | 0.10 |
| `doc ->> 'k' = ?` | 0.13 to 0.16 | 259 | 0.10 |

Each such index is one more copy of its table, at home and in the sites that read it.

## Traps

- A column in such a key is not in it as itself. An index on `lower` of the primary key needs that key again at its
  end, and gives no order of the column.
- The key of `->>` used to be lifted to a parameter with the other literals, and one plan serves all values. It now stays in the text.
- A write's imprint names its keys, and had to be folded too. Otherwise a read by e-mail would have passed a write of that very row.
- `pg_get_indexdef` waits for the table's lock, so home reads the parse tree.

## Not done

Ranges and orders of an expression, and any other expression, such as `date_trunc` or `coalesce`. An index is kept up to
its first such part.
