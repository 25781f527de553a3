# A site's own checks cost a session its connection, and then its life

**Found by** `ProofTest.ordinaryColumnsAndFunctionsStayInTheSite`, which twice met the end of its connection: once on a busy machine, where we put it down to the load, and once in CI.

## How it showed

One client, a pool of eight and no fault. After a few migrations the session was ended with `57P01`, because it "may read state that was lost". The test's client dropped that message and said only `EOFException`. It now gives the last error, and the script's line.

## The cause

A transaction just after a migration may have run code that came and went, so its connection becomes private to its session. A site also asks PostgreSQL about a session's earlier reads, four at a time, each as a new session of one query. After a migration those made four connections private too, and nobody ever came back for them. The next four then found the pool full, and replaced the longest idle connections. One of those was the client's, since its own statement had ended before the checks.

## How it was caught

| Try | Result |
|---|---|
| The whole test in a loop, about 80 times, on a starved machine | It never failed. A slow machine lets home look at the catalog between a migration and the checks. |
| Pools of three, four and five | It never failed in eight runs, since reads get only a part of a small pool. |
| The script's part with the migrations, 40 times in one cluster, with enough CPU | Two of about 200 rounds failed, each with the error above. A trace showed five suspected transactions, five replacements and then the move. |

**Wrong guesses.** We suspected a role's new default, a connection that is retired in the middle of a transaction, and an exception that closes a socket in silence. We also ruled the true cause out for a while, by reasoning that the client's connection is the last to become idle.

## The fix

A check says that it wants nothing kept (`Hidden.UNWANTED`), and home closes a connection that one has made private. That alone leaves a moment in which the closing connections still fill the pool. So while one is closing, a borrower waits up to 100 ms before it replaces a private connection.

| Other way | Against it |
|---|---|
| Never replace a connection whose session would be ended | After a migration under load, that is the whole pool. |
| Have sites tell home of every session's end | It needs a message for each session. Those connections are the longest idle anyway, and go first. |

The same loop, with the old script, then passed 480 rounds, and no suspected session changed connections.

**Cost.** That wait, in a full pool only. The note that opens a stream has one more value.

**What is left.** A pool that real sessions fill can still take such a connection, which is a known issue. `ProofTest`'s one statement that reads a computed setting now comes before its session's migrations, since it tests the site's answer and not the pool.

**Tests.** In `PoolTest`, `aSitesChecksLeaveNothingThatTakesTheRoomOfASessionsConnection` and `aPrivateConnectionIsNotReplacedWhileAnotherIsJustLeaving` each fail without their half.
