# Whose rules of time zones

## The problem

Tidemark ships its own rules, and PostgreSQL has others: its own copy or the system's, of any age, with or without the
histories before 1970. In Vancouver and Havana a site was an hour off. The server gives no version of its rules.

## First try: leave differing zones to PostgreSQL

Home has the server check each zone at both sides of every change that we know, and every four weeks in between. A
query that used a zone that differed was passed through, as for a collation.

That was right, and too coarse. A stock PostgreSQL 18 differs in **151 of about 600 zones**, among them Amsterdam,
Stockholm, Dublin and São Paulo, and nearly all only before 1970. JDBC sends the machine's zone, so such users would
have lost every local read of a `timestamptz`.

It also hid a bug for an hour. The last span of each zone with a summer time ran backwards, so all of those were
doubted. The check that common zones stay in the site passed all the same, since it repeated one query, and got
PostgreSQL's kept answer. A check of where a query runs must use a new text each time.

## Second try: follow the server

Vouching for a zone from some year on would need a check as each value is printed, when it is too late to pass the
query through. So for a zone that differs, home has the server find its changes of offset by halving, and sends those
that only one side has. Each process then follows those rules. That is a global, but a process serves one database,
and a zone is used in too many places to hand them down.

All 599 names that the server lists then printed and read 1,776 times from 1840 to 2200 as it does, and all but five
stayed in the site. Two of those are no places, and the driver prints warnings for `EST`, `MST` and `HST`.

This is evidence, not proof. [Two gaps in it](bug-zones-behind-the-server.md) were later shown, and narrowed.
