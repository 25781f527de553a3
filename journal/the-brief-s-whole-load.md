# The brief's whole load

## The questions for more machines

One machine of 32 cores is full at 40,000 reads and 1,000 writes a second through three caches, with PostgreSQL, home and
the generator beside them. The brief has 30 times that, and [the last runs at full size](surviving-full-size.md) had only
one busy site, with all but 330 writes a second made at home. So only more machines can say:

1. With five busy sites, and a third of the commits made through them by one role with no tokens, do the early changes
   still keep reads from waiting? Where does the time go?
2. Does a site of 150 caches that hold rows work, and what does its relay cost?
3. What do the brief's three failures and the death of a machine cost at that load?
4. What gives way first at twice the reads, and at twice the commits?

The smallest cluster is PostgreSQL, three home nodes and one machine for home's writers, and eight machines for each site,
since earlier runs filled six. That is 45 machines of eight cores. The sites' machines are added only when the mirror
has its copy, and serve again as the one site of 150 caches.
