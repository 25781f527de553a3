# Three more ways in which a recipe lost the token

**Found by** the developers, who had written them into the manual as limits.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Rails's `load_async` read without the token. | It runs on a thread of the pool's executor. | The query takes its request's carrier there. | The path `/async` in `rails_test.rb` |
| A Spring task that wrote the response itself set no cookie. | No later dispatch ran the filter. | The cookie is set by whichever thread writes, redirects or completes. | `SpringRecipeTest.aTaskThatWritesTheResponseItselfHasTheTokenAndSavesIt` |
| Prisma's `pool.token` left out a direct writer's position until a query had run. | Only a cache can turn a position into a timestamp. | `raiseToken` asks one at once, and the recipe awaits it. | `token-pool.test.js`, in the place of an expected failure that had no database |

We have only Rails 6.1, which has no `load_async`. The hook follows the source of `ActiveRecord::FutureResult`, and the test has a stand-in with the same two methods.

We did not let `pool.token` give the position itself. The whole pool shares it, so every visitor would take it home, and bring it back to start the wait again.

**Cost.** A request to Prisma that brings a position takes one more round trip.

## PgBouncer in transaction mode

This has [since been fixed](tokens-behind-a-pooler.md). At the time it was open, and `FrameworksTest.aRecipeCarriesATokenBehindPgBouncerInTransactionMode` is expected to fail. Two fixes were thought through and not built.

- A comment with the token on each statement gives every statement a new text, which defeats the drivers' prepared statements. Nor would the recipe learn its new token, since a server connection reports that only when it changes.
- If a cache shared each token that is handed in among the role's connections, one forged cookie would stop everybody's reads.

Later we tried other ways to hand the token in, through PgBouncer 1.18. A user wrote at home and read at once in a site 200 ms away, while another client took the server connection that had the token.

| The hand-over, as one query | Right reads of 20 | It took | Against it |
|---|---|---|---|
| `use_token` alone | 1 | 4 ms | |
| And `SELECT 1` | 0 | 5 ms | A query of no table does not wait for the log. |
| And a read of a mirrored table | 20 | 110 ms | A recipe knows no such table, and the wait covers neither a standby nor another cache. |
| And `0/0@0.000000` | 20 | 225 ms | Every request with a cookie would go home, behind a pooler or not. |

None of them mends the other direction. After a read on a connection that another client had just used, the user's token was below what they had read, in 20 of 20 tries. So none was kept.

What is left to try needs both ends changed: a cache that reports the token with every reply, and recipes that notice a pooler and then put a comment on each statement. We could not try `track_extra_parameters`, which later versions of PgBouncer have, since neither Debian 12 nor conda-forge gave us one.
