# A setting that unread code had made was lost in silence

## How it showed

It was known from the design of [the pool's judgement](judging-by-the-catalog.md), and a tester of sessions showed it. A function ran
`SET app.hidden = 7` as computed SQL. Once a full pool had closed that connection, the session read null. The site's own `RESET ALL` had the
opposite fault, and left such a setting in place.

## The cause

PostgreSQL cannot list custom settings, so one whose name is written nowhere cannot be read back.

## The fix

A session now remembers that it has run unread code, and whether it still has that connection. Once it has not, a statement that may read a custom
setting which was never read back is not run, and the session ends with `57P01`. That is a `current_setting` of a computed name anywhere in the statement's
reach, a `current_setting` or a `SHOW` of an unknown name, or a string that has the word `current_setting`. `RESET ALL` is passed through for such a session.

| other way | against it |
|---|---|
| Pin every session that runs unread code | One audit trigger with computed SQL, or a default from an extension such as `uuid_generate_v7`, would limit an application to the pool's size. So would a migration, since transactions that overlap one can count as unread. |
| End the session when its connection goes | The same applications would lose a session at most writes, once they outnumber the pool. |

At first this also held for a transaction that only counted as unread because it overlapped a migration. Any session that reads an unset custom setting could
then be ended after a migration. Those no longer count, so a setting is still lost in silence if the code that made it was itself dropped within that second.

## What is left

After the loss, unread code still runs. It can miss such a setting, or state inside an extension or an interpreter.
`CarriedStateTest.unreadCodeFindsTheSettingThatUnreadCodeMade` is expected to fail.

## Tests

In `CarriedStateTest`: `aSessionEndsBeforeItCanMissASettingOfUnreadCodes` and `aResetReachesASettingOfUnreadCodes`.
