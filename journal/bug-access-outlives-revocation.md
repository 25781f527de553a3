# Access outlived its revocation

A tester of rights and a tester of clients found six ways in which a session went on after its role had lost the login.
A seventh was a caveat in the manual, and the last came of reading the code. The promise is 10 s.

| How it showed | Cause | Fix |
|---|---|---|
| `REVOKE CONNECT` or a new password ended nothing while PostgreSQL said "too many connections". | A try that failed with `53300` kept the sessions, and was repeated for ever. | A login whose role has changed ends once its tries have failed for 5 s. If the password passed and only the limit is in the way, home judges the right to connect from the catalog, and keeps the open sessions if the role has it. |
| A cache that had been paused served the old session for a second. | Reads did not ask how old the login's confirmation was. | A login **lapses** after 10 s without one. See below. |
| `REVOKE CONNECT` ended no session whose LDAP token had expired. Nor did dropping the role and making it again. | The try fails at the password, before PostgreSQL checks the right. Home then asked only for `rolcanlogin`. | Home works out the right from the database's grants, and a site holds the role's id. |
| A `reject` line in `pg_hba.conf` left sessions running if their method was `password`. | Its `28000` was taken for an expired token. | It is an expiry only if PostgreSQL had asked for the password. |
| With that method, a new password ended no session of home's own role. | A password in clear was never tried again, though the watch cannot see that role change. | It is tried every 4 s until it proves to be a service's. |
| A session in a transaction, or with a pin, went on for as long as it liked. | That was on purpose, as it is in PostgreSQL. But anyone could keep the connection, and so the access, by taking a lock. | It ends too. A statement that is under way has 1 s to finish, and after that a write gets `08007`. |
| A session of another database was never checked again. | A try might keep that database from being dropped. | It is tried every 4 s, but only while it has sessions. |

## What a lapsed login may do

| Option | |
|---|---|
| End its sessions | Every outage of home would empty every application's pool, which could not be filled again. |
| Pass its reads through | The pool's old connections would serve the same rows, so this costs load and protects nothing. |
| **Keep the sessions, but give them no rows and no connection** | Built. |

These were reasoned about, not measured. A read waits for the confirmation as it would for the log, and a pipe does not open. Statements that touch no
table are still answered, so a pool's checks pass. If home cannot reach PostgreSQL at all and knows of no change, pipes do open, since the pool's own
error says more, and a new connection checks the password anyway.

`has_database_privilege` would have been the plain way to find the right to connect. It looks up each role, though, and the watch
[depends on nothing else doing that](watching-logins.md).

Nothing tells a client whether PostgreSQL checks a password in clear itself, or has a service do it, until one fails: the former gives `28P01` and the
latter `28000`. Trying every token of a cloud's every 4 s would be a heavy load. So a site also stops once two passwords of a role have been
good at the same time, which PostgreSQL's own cannot be.

At first a role that was made again ended every session of its login. That included one which had just logged in for the new role, before the news came, and so a test
failed now and then. If the new role takes the login too, only the sessions that are older than the old role's last confirmation now end.

## Costs

- After an outage of home of over 10 s, a site's first statements wait for one try of their login.
- A login that the watch cannot see, such as one of home's own role, needs a free connection on the server every few seconds. The pool gives up an idle one
  for it. If others take that too for 10 s, its statements fail with `53000` until there is room. A tester showed that with superusers that took every free
  connection. Serving on would leave a changed password of that role unnoticed for as long.
- A reload of a server that stays quite full for 5 s ends sessions, since `pg_hba.conf` may have changed.
- Changing a password rolls back the role's open transactions. `CONNECTION LIMIT 0` now ends its sessions too.

## What stays

A token still admits new sessions for up to 9 s after PostgreSQL last took it, which is within the promise. Asking each time would give every HTTP
query a round trip and a new backend.

That was later built and measured, in two lines: neither a site nor home reused its last try of a password in clear. A withdrawn token was then refused at once. But to log in and read one row took
122 ms in place of 6 at a site 80 ms away, and 291 in place of 5 at 250 ms (medians of 30). Each HTTP query logs in, so none of such a role would stay in the site. It was taken back, since the 9 s are promised, and a session
that the token has opened goes on anyway. Asking only for SQL logins would leave HTTP open to the same token. It was [fixed after all](bug-withdrawn-token-admitted.md).

Home at first read the grants of the mirrored database only, so a revoked `CONNECT` on another did not end a session whose token had expired. It now reads them all. A change to the grants of any
database therefore has every login tried again, as a reload does.

`RevokedLoginsTest` shows each.
