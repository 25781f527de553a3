# Watching logins

## The problem

A site lets a client in without asking home, so something must tell it when PostgreSQL would no longer do
so. At first home tried every login in use again every 4 s. Each try is a new backend and a query of its settings.
With 1,000 roles that saturated a PostgreSQL of two cores, the tries fell behind, and some roles still read 30 s
after `NOLOGIN`.

## Options

Nearly all that decides a login is in catalogs that anyone may read. The password is not: `pg_authid` is the
superuser's, and most teams on a managed service have none.

| option | |
|---|---|
| Try less often, or only when a client connects | A stolen password would go on reading in an open session. |
| A `SECURITY DEFINER` function over `pg_authid` | Only a superuser can make it. |
| The count of updated rows in `pg_stat_sys_tables` | It names no role, and a backend may report it 10 s late. |
| The order of the rows in `pg_roles` | The last row stays last when it is updated. |
| **Notice that our own backend has dropped a role from its cache** | Built. |

The first four were reasoned about, not built. A backend keeps each role that it has looked up until another
backend changes that row. `pg_stat_get_xact_numscans` counts the backend's own scans of an index, at once and for anyone. So
if `pg_get_userbyid` costs a scan, the role's row has changed. That learns nothing of the password but that
it may have changed, and it errs only towards a needless try. It was tested on 15 and 18.

It rests on PostgreSQL's insides, so it proves itself as it goes. The first look on a connection must need a scan for each
role, and a role for which it did not is tried every 4 s as before. So are the roles that the backend looks up by itself
when it checks a right, logins whose password PostgreSQL may hand to LDAP, and all logins when home's news is over 6 s old.

Home looks every 400 ms, with two queries. Each node asks as often what has changed since its last answer, which costs
the same for one role as for a thousand. That also brings `ALTER ROLE ... SET` and reloads to the sites sooner.

| 1,000 roles with a session each, PostgreSQL on two cores | before | after |
|---|---|---|
| Logins a second in PostgreSQL | as many as it could take | 0 |
| Its processor time, beyond that with one role | saturated | under 0.05 cores |
| Of 51 roles given `NOLOGIN`, still reading 12 s later | some, and after 30 s too | 0 |

A reload, a restart or a change to the database's row has every login in use tried once more, four at a time.

## What else let people in

- A role at its connection limit was admitted, because the pool's own connections may be what fills it. But PostgreSQL checks
  `CONNECT` after the limit, so `CONNECTION LIMIT 0` hid every other refusal. That allowance now holds only while nothing
  about the role has changed since a login last succeeded.
- The pool showed home's certificate for every client, so a password alone passed `clientcert=verify-ca`. It now shows none.

## SCRAM at the node

A node asked for the password in clear, so `require_auth=scram-sha-256` and `channel_binding=require` could not connect. If home's role may read
`pg_authid`, each look now reads the verifiers too, and a node runs SCRAM itself, bound to its own certificate. The client's proof yields the key with
which the pool logs in. We did not have `setup` make a function that reads them: it would hand every password's hash to home's role unasked, and whoever may make it
can grant two columns instead.

A node's verifier is up to a second old, and fetching it for each login would cost a round trip. So when a proof fails, the node asks for the password in clear, and
PostgreSQL decides. libpq and pgjdbc follow that, so a new password works at once. A client that demands channel binding refuses, and gets in a second later.

One fault came from the watch itself. A role that was made just before its first login seemed to have changed since, and at its connection limit it was then locked out. Each try now
waits for a look that began after it was asked for.
