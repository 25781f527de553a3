# Five stricter rules against stale reads, built and measured

[We had argued](bug-first-copy-in-another-spelling.md#what-stays-open) that the last lost writes look the same as writes that have to pass. We have now built the stricter rule for each, and played both the losing steps and their harmless twin at a far site, with no fault. All five were on together. Each trial is of a read that was seen to be stale, except the polls.

| Stricter rule | Losing steps refused, before and after | Harmless twin | Twin refused, before and after |
|---|---|---|---|
| After a second read, refuse the first write to a column that had changed. | 0, then 8 of 8 | Lock the row and save it, as Rails's `lock!` does | 0, then 7 of 8 |
| On another connection, refuse any value for a column that the role was given stale. | 0, then 8 of 8 | A write that read nothing, to a row that somebody is watching | 0, then 8 of 8 |
| Treat `updated_at` like any other column. | 0, then 8 of 8 | A counter with `touch` | 0, then 8 of 8 |
| Never forget a large read whose changed keys are unknown. | 1, then 10 of 10 | Blind writes to unchanged rows, once the log has forgotten | 0, then 10 of 10 |
| Compare a poll's answers before it is summed up. | Not measured | A worker's claim after 100 polls | 0, then 0 of 4 |

The first four close their holes, and each refuses its twin nearly every time. No rule can tell the two apart, since a site sees the same messages but for a number that the client has worked out, or what the client does with a timestamp. Each twin is correct code, and Django and Rails do not retry, so we kept none of the four. That is a choice, and the lost writes stay in the known issues.

With all five on, the cases of Django's `save()`, SQLAlchemy's dropped save, `get_or_create`, arrays, large answers and kept searches still passed. The case of `touch` failed 1 commit of 4, after a read that was fresh.

The fifth is undecided. Comparing every answer had [cut busy pages](bug-busy-reads-were-slow.md) from 45,845 to 1,846 a second, and we did not time it again.

Our first trial of the first rule refused only 1 of 8. The rule went by the read's verdict, and the write had come before that. The figures above leave half a second for it, so a real fix would have to wait as well.

## Found last, and not tried

A tester of these fixes showed two more ways, which the earlier code has too. Both have a test that is expected to fail.

- A stale poll by `id = 1 AND state = 'new'` is followed by a refused save, the same poll, which is now empty, and the same save. That passes, since one refusal ends the copy of a row that has gone. We let it end so that a retry can insert the row again. Keeping the copy for updates alone is the fix to try.
- Over 64 rows that have left a list are kept as one miss, and the first refusal ends it for all of them. Refusals would have to be kept by row, as they are for a large batch.

The fix for partitions on a standby has a cost too. The site cannot prove a write independent of a read that it knows under the root's name, so even an increment is refused. We kept it, since the old bug lost commits.

The simulator also gives a needless `40001` in about 1 seed of 100, to a transaction that has written nothing. It did so in 2 seeds of 100 before these fixes. In the one that we traced, home's doubt came for the Sync behind a `ROLLBACK`, and the site judged it by the writes that had been rolled back.
