# Pinning a session as it logs in

## The problem

Home tried a login on one connection and closed it. The session got another with its first statement that was passed through, and the login trigger ran again there. Settings that some code spells were carried from the first run.
All else came from the second: a setting whose name the trigger computes, a temporary table, a lock. So a session could get the tenant of a later moment, hold no lock until then, or have a visit's id in a setting and another in a table.

## The rule

A trigger is plain if the catalog proves that it leaves only named settings, or the operator has vouched for it, and its connection is found to hold nothing. Otherwise a connection belongs to the one session that it was made for.
That session has it before its client is told that the login has succeeded. Any other session that is offered it, such as one from before the trigger, takes an older connection or ends.

I first went by the graph alone, which knows nothing of a database that home's role may not connect to. Now, if the look has failed and the graph has no login trigger, the new connection is asked whether there is one, and any counts as unread.
A role that may not read `pg_event_trigger` is still taken to have none there, or one slow look would end its sessions.

## The options

I built only the last.

| Option | Against it |
|---|---|
| Keep the try's connection in the pool, under a name that the session is given | It saves a round trip. But home cannot see a client leave that never sent it anything, so the trigger's locks would stay. The first statement may also go to another home node. |
| Leave it until the first statement, and end the session if the trigger could have given something else | Nothing can show that for a name that is computed. |
| Have the session pass an empty `SELECT` through as the last step of its login | It takes a second round trip and a second backend. |

The last needs one new message, which says that the connection must be new and that its settings replace the session's. The pin, the token, the end of the session when its connection is lost, and the freeing of locks when the client leaves are
those of any pinned session.

## What it costs

At a site 80 ms away, to log in and read a row took 218 ms in place of 112, and a query over HTTP 219 ms in place of 2 (medians of 21, one run each, on a busy machine).
Every session of such a database holds a connection, even one that only reads, and whatever its role, since the graph does not know which branch a trigger takes. Beyond the pool's room, the longest idle of those that are only in doubt gives way.

## What is left

The trigger also runs for home's tries, as it always did. Tidemark's own settings still come from the try's run. If home's look at the catalog fails just as a plain trigger is made otherwise, a session that logs in then is judged by the catalog from before.

## Tests

In `LoginStateTest`: `whatItSetsUnseenIsAsOfTheLogin`, which was a known bug, `whatATriggerSetsUnseenIsAsOfTheLoginInADatabaseThatHomeMayNotLookInto`, `allThatItLeavesIsFromOneRunAndGoesWithTheSession` and `aSessionFromBeforeSuchATriggerEndsRatherThanRunIt`. All failed before.
