# Sessions that logged in together shared one run of a login trigger

**Found by** a tester of the latest fixes.

**How it showed.** The trigger set `app.visit` to a random id. Twenty logins at once had 2 different ids.

**Cause.** A try had to [begin after its sessions had come](bug-login-trigger-of-an-earlier-login.md), but all that had come by then shared it, at the site and at home.

**Fix.** If a try finds other settings from the trigger than the one before it did, each of its SQL sessions then asks home for a try of its own, and starts with what that gives. Home runs those of one login in turn.
A trigger that sets nothing, or the same each time, takes no more tries than before once its login has had two. I did not let a site take the turns, since each would cost a round trip to home.

**Cost.** Such a login takes one more round trip and backend. At 80 ms from home, on a machine with twice as much work as cores:

| Logins at once | A random id | The same value each time |
|---|---|---|
| 20 | 20 ids in 1.4 s | 0.4 s |
| 150 | 149 ids in 6.5 s, and one `53000` | 0.7 s |
| 400 | 181 ids, and `53000` for the rest | 1.1 s |

I first bounded the line at 200. Its last 40 then got their turns after their site had given up, so one that has waited 6 s is now refused.

**What is left.** Two tries that happen to agree, as a coin's would, are taken for a trigger that always does, so the sessions that waited for the second share it. Queries over HTTP still share tries, as the manual says.

**Test.** `LoginStateTest.sessionsThatComeTogetherEachGetTheirOwnRunOfIt`.
