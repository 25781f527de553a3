# Sessions whose tokens had expired were starved, or ended without need

A tester of clients found these with LDAP and a directory that withdrew its passwords.

**`53000` for ever, beside an idle connection.** The pool passes over a connection that has used a sequence if it can dial instead, to keep its
session's `lastval()`. It did not ask whether it had a token left to dial with. And a borrower was held back for as long as its role had any
connection, even one that another session would never give up. The pool now takes that connection if it has no token. It holds a borrower back only
for a connection that will come free, and otherwise ends the session with `28000`, so that the application logs in again with a new token.
The cost is that the first session's `lastval()` may then fail.

A directory that refuses a good password for a moment still has it struck off until somebody logs in with it. Trying it again and again could lock the
account, and the session either gets an old connection or is told to log in.

**A restart of home ended busy sessions.** A new home knows no tokens until the sites have had their logins tried. A session that came first was dialled
for with its own expired token, and got the refusal. If the first that home learns of a role's tokens is an expiry, it now waits 5 s for another.
So a session that really has none left gets `53000` for that long, and `28000` after it.

`RevokedLoginsTest` and `ExternalLoginsTest` show these.
