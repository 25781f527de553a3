# Reads that fall back, and a comparison, slow the writes

**Found by** the engineers who measured [falling back](falling-back.md) and [convoys](convoys.md). On one machine we saw the slowing, but no write that starved.

PostgreSQL had two cores, 400 writes a second through a site 80 ms away and 500 direct ones. Its slot was dropped, so that 2M rows were compared while 1,800 reads a second fell back. All tables were back after 4.3 s.

| | p99 before | over the next 6 s | failed |
|---|---|---|---|
| Writes through the site | 92 ms | 173 ms | 0 of 2,523 |
| Direct writes | 3 ms | 6 ms | 0 of 3,173 |
| Reads | not noted | 0.4 s | 3,234 of 11,302, with `53000` |

That is one run. Refusing those reads is what keeps the writes going, and it ended with the comparison, so we changed nothing.
