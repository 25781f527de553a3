# Managed services, passwords that expire, and other databases

Nothing here was timed. The choices were made by reasoning, and checked by `ManagedServiceTest`, `InstallationTest` and `StampedeTest`.

## Emulating the services

No service could be reached, so one local server has all of their limits at once: no superuser, no `pg_authid`, no limit on the slot, a slot
that is dropped behind our back, and none of the functions on WAL files and receivers that Aurora lacks. A second test has `postgres check` meet each service's own role on
a server whose `wal_level` is `replica`, where Aurora also refuses the WAL's position.

Reading the services' documents again found one fault. We told Neon's users to run `ALTER ROLE ... REPLICATION`, which nobody there may do. Only
a role that its console has made has that right.

An emulation shows only that we do without what the documents say is missing. It cannot show that Aurora's or Neon's storage keeps the behaviour on which
[the tripwires](tripwires.md) rest. Those prove themselves on each connection, and the background comparison would find a copy that had gone wrong.

## Passwords that expire

The clouds' own logins give each connection a token that lasts 15 to 60 minutes, and PostgreSQL asks for it in clear. We could not watch such a password, so we tried
it again every 4 s. That had three effects, all found by reading: the session ended when its token expired; 500 sessions cost PostgreSQL 125 logins a second; and each token
was a login of its own, with its own connections, so nothing was pooled.

| option | against it |
|---|---|
| Pin each such session to the connection that checked it | It is no pool, and an idle session costs a backend. |
| Log in as home's role, and `SET ROLE` | It needs membership of every role, and `RESET ROLE` would give a client home's rights. |
| Go on trying, and ignore a refusal | A directory locks an account after a few failures. |
| **Share connections among a role's tokens, and watch only the role** | Chosen. A session whose directory account is closed goes on, as it does in PostgreSQL itself. |

A token admits new sessions for 9 s after PostgreSQL took it. It is tried again only when its role or the server's configuration changes. If that fails with `28000` before
PostgreSQL has said that the password is good, and the catalog says that the role may log in, the sessions stay. PostgreSQL's own passwords fail with `28P01`, so changing one still ends them.

The hard case is a role whose tokens have all expired. Its last connection is therefore never closed for being idle, and its sessions take turns on what they have. They wait outside the
queue, where they would hold up other roles. With no connection left, the session is ended and not merely refused, because only a new login can bring a new token.

A first draft retired a role's connections whenever a login of it failed, as had been harmless while each password had its own. Anyone who guessed a password could then have
closed connections that nothing could replace.

## Other databases

A session of another database kept its connection, since the pool judges a transaction by the catalog and had only the mirrored database's.

| option | against it |
|---|---|
| Assume the worst of each transaction | The connection can then go to no other session, and closing it loses settings whose names we cannot list. |
| Pool blindly, as PgBouncer's transaction mode does | A trigger's `set_config` passes to the next client. |
| **A watch on each database's catalog** | Chosen. It takes one more connection for each busy database, so at most eight have one. |

Idle connections would keep a database from being dropped, which test runners do all the time. `DROP DATABASE` waits 5 s for them, so ours close after 2 s. Where home's role may
not connect, every transaction counts as code that cannot be read, and pins its session as before.

## A function for the verifiers

At first there was none. `setup` runs as home's role, which must own the publication, so a superuser has to act in any case, and one `GRANT` on `pg_authid` seemed less than a
function. But that grant also shows the superusers' verifiers, and any MD5 hash, with which one can log in. Home's role is often the application's own.

So a superuser's `setup` now makes a function that gives only the SCRAM verifiers of ordinary roles, and grants it to the publication's owner. Four traps shaped it:

- A schema named `tidemark` would come first on the search path of a role of that name, and take its new tables.
- Home would run whatever someone had put under that name. It calls the function only if a superuser owns both it and its schema.
- The superuser's default privileges can grant a new schema and function to other roles, one of which then read every verifier in a trial. So every such grant is revoked.
- Each call looks up its owner, which hides a change of that role from [the watch on logins](watching-logins.md). That role's logins are therefore tried, as home's own are.
