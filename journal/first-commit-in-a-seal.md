# Naming a row's first commit within a seal

## The problem

A read in a site has missed the commits between its label and a position that home gave after it came. That position is
the end of PostgreSQL's WAL at some instant, so it usually lies in the middle of a seal. But a seal merges its commits, and
all its records carry one timestamp, just above the seal before. A commit that came after the position, such as the
session's own next write, therefore looked as if it had come before. The old check met this as
[a race](bug-own-commit-taken-for-a-missed-one.md), which it tried to win by 20 ms.

## The options

| Option | Verdict |
|---|---|
| Take only whole seals as the upper bound | Every commit up to a seal later counts as missed, the session's own among them. Not built. |
| A record for each commit | A row that changes 100 times in a seal costs 100 records, on every link. Not built. |
| The first and the last commit of each row | The last is of no use. A row was missed exactly if its first change lies at or below the position. |
| **The first commit of each row** | Chosen. |

## What it costs

A change whose first commit is known has a marker byte and the distance from its record's timestamp, which is one to
three bytes for a seal of up to 2 MB of WAL. Records without the marker read as before, with a distance of zero, so the
logs that earlier releases stored need no migration, and the built-in database pays nothing. An entry among a cache's
recent changes grows from 68 to 72 bytes of header. The mirror keeps one more map for each table in a seal. None of this
was timed.

## Which way it errs

It errs low, towards "missed", since that can only refuse a write.

- A repair or a purge knows no commit, and pulls its row down to the start of the seal.
- The offset from positions to tokens is known only at the seal. A commit is stamped with the last seal's offset, and
  offsets only rise.
- A table that a narrow link gets only as ranges keeps the seal's own timestamp.

The columns of a record are still those of all the seal's commits, so a row may seem to have missed more columns than it has.

## A wrong guess

The first version stamped a commit with its position plus the offset, as seals are stamped. A gateway's token for the
same position is one higher, so that a seal at that very position does not cover it. The number in a refusal would then
have been one below any token that a client could compare it with. It now has the gateway's scale, and is clamped for the
commit that itself ends an early seal.
