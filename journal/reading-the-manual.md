# Deploying from the manual alone

## The question

Those who write the manual know the code, so they cannot see what it leaves out. A reader who had opened neither the
code nor this journal deployed 0b37b573 from the README and `docs/`, wrote down the design as they had understood it, with
their guesses where the manual was silent, and only then compared that with the code.

## What was run

All of it ran on one machine, with an address of its own for each node: the archive, `init`, PostgreSQL 18 with SCRAM and
`verify-full`, three home nodes and two caches with TLS. Then came two roles, HTTP, a direct writer's token, four
migrations, `verify`, a new user, renewed certificates, a cache added and forgotten, a lost home disk, a rolling restart,
two lost home disks, a crash of PostgreSQL, and removal. The systemd units were not run, since the machine had no systemd.

Every command worked as it is written. The account of seals, floors, kept results, the pool and imprints agreed with the
journal's.

## Where the reader was wrong

| The reader thought | In truth | Change |
|---|---|---|
| With two of three home nodes dead, nothing is answered. The manual said that this "keeps home down". | The survivor still passes statements through. | The manual says so. |
| `/readyz` passes while a cache can answer, if only by falling back. | It needed a fresh proof. So all caches failed it together whenever the mirror stopped, and a balancer that follows the manual would have turned a fallback into an outage. | A cache that passes reads through now stays ready (9ee59fcd). |
| Only caches take clients. | Home nodes do too. | The manual says so. |

The reader had to guess what a timestamp's offset is for, and whether a client may go without TLS. Both guesses were
right, and the manual now gives the answers.

## Messages that misled

- With PostgreSQL down and home up, a cache's `/readyz` said that no home node led, and to check the UDP ports.
- A mirror that had lost two folders advised `tidemark rebuild`, where the manual says to empty all three.
- A client's error named a class of Netty's.
