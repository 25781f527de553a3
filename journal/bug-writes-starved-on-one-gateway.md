# Writes were refused on one gateway while the others' queues moved

A write should wait its turn while the queue moves. Soon after sessions were spread over three gateways, each of these loads broke that on real processes. Running each again with one home node told which were due to the spreading.

| load | before | with one home node | after |
|---|---|---|---|
| 120 transactions on one row, twice each, from 150 ms away | 124 of 240 refused | 119 | none |
| 90 transactions on one advisory lock, from 250 ms away | 34 refused | not run | none |
| `--pool-size 12`, four listeners or open transactions, and 30 writers | 10 sessions refused every time | none | none |
| Other applications hold 64 of 100 connections, and one gateway has the rest | 30 of 280 refused | not run | none, and waits of up to 4.9 s |
| The database has `CONNECTION LIMIT 30` | 21 of 407 refused, and later waits of 18 s | none | none, and waits of under 1 s |
| 190 transactions on two rows, with default settings | all 97 ordinary connections taken | not run | 87 |

## The causes

**A busy row seemed stuck.** When its holder commits, all who wait for a row start their waits anew. The probe leaves out waits of under 40 ms, so one look found none, and `LockWaits` forgot that the topic had moved. Everyone who had waited 3 s was then shed.
A move now counts for 3 s by the clock, which also ends it if PostgreSQL stops answering the probe. The early refusals heed only a move since the longest wait began, so an earlier lock does not excuse the next.

**A gateway saw only its own waits end.** A lock that is handed on in order can pass among the other gateways' sessions for longer than 3 s. The probe now also tells who holds each lock.

**The fair part counted connections that never come free.** A login's first four sessions go to the leader, and those are often the listeners. Under load each gateway got a third, and the leader's was all pinned.
Each now posts how many of its connections are pinned or have been lent for over a second, and only the rest are divided.

**Only idle connections were given up** for a gateway that PostgreSQL had turned away, and a busy gateway has none. One that has itself just found the server full now gives a third of its own. A database with a limit keeps to one gateway, as a role with a limit does.

**The sum was too high.** Half for the pool, 30% for lock waits and pins, ten for the mirror and six for each of three nodes make 108 of 100. The further nodes' six now come out of the 30%.
That alone still gave a peak of 77 pool connections for a budget of 68, since in a burst each gateway took all of that room before it heard of the others. Beyond its equal part, each now takes one more at a time, and the peak was 68.

## What was left

**Pinned sessions starved one gateway.** Idle gateways kept a tenth each, so the 25th listener in a pool of 30 was refused. The tenth is now of the connections that are not tied. That alone still stopped at 22 in one run:
a topic leaves a ninth of the pool to others, and a lone waiter asked for too few to pass that. It now asks for that reserve too. A gateway that is all pinned also has the sites prefer the others.
A write that is on its way at that moment is still refused, if the pins have all but the others' one connection each. `simulate --postgres` finds that in about one seed of 1,500, with a pool of four and two listeners.
Lending those last ones could exceed `--pool-size`, and the site does not keep a group in order to send it elsewhere. So it is a known issue, with a test in `BudgetTest`.
We later tried having an idle gateway give up its last one when the pool is nearly all tied. That test then passed, but once the first gateway had pinned all 60 and the other two each got a statement, 62 were open. Refusing those two instead only moves the error, so we took it back.

**`currval()` failed 38 times in 90,** five seconds after the inserts and in a pool that was not full, against 3 with one home node. A gateway's demand counted only busy connections, so its idle ones were surplus as soon as its peak had lapsed and another's had not.

| option | against it |
|---|---|
| Count such connections as wanted | Under a load of inserts all are such, and an idle gateway would keep a third from a busy one for a minute. |
| Close surplus only after 3 s | A gateway that is really short would wait as long. |
| **Post them as a lesser wish, served from what nobody wants** | Chosen. A past peak also keeps only what it has got. |

Seventeen sessions of one gateway in a pool of 30 never all had their `currval()` in a minute of tries before, and now do. We did not repeat the run of 90.

**A read waited twice for a token.** After five failovers and the loss of home no offset was agreed, so its rows waited 2.1 s. Home's objection to a presumed read waited behind them, and the transaction's end then waited 2.1 s more.
The objection now overtakes the rows, since the site needs no order for it. A doubt does, and so counts as a held answer. One late part also passed for an answer that keeps coming. A pause is now waited out only for as long as the answer had been flowing.

**A follower limited its reads as if the mirror always lagged.** It timed the mirror by a seal, which only the leader can ask for. It now times how long its copy takes to reach a token. We found that by reading, and did not measure it.
