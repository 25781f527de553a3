# Listing and ending sessions

`pg_stat_activity` shows every pooled connection as coming from a home node. An operator who found a process that held a lock could not tell which client in which site it served.

| How a cache learns its sessions' processes | |
|---|---|
| Home sends the id each time that it lends a connection | Every transaction pays a message for a question that is asked a few times a year. |
| The session's id in `application_name` | That setting is the client's, and setting it costs a statement for each loan. |
| **Ask the home nodes when an operator asks** | Chosen. Both ends already name a stream by its epoch and number, so the two lists are joined on that. |

The lists are taken a trip apart, so a short statement may show no process. Nor does a read in a convoy, which has none to itself. A node that does not answer in 3 s is named.
The exchange has its own thread, since a node may have 20,000 sessions and the log must not wait for their JSON.

PgBouncer has such commands in SQL. Here the SQL port's roles are PostgreSQL's, and the application's is often home's own, so they are on the HTTP port and need a user who may write. Even the list does, since it shows clients' addresses.

Ending a session needed no new path. It is the eviction that a drain uses, which already says `08007` where a commit is under way, and closes the stream, on which home cancels and rolls back.
A session at 200 ms was in `pg_sleep(40)` after an `UPDATE`. The list gave the process that PostgreSQL showed, and that was gone half a second after `--end` returned.
Listing about 1,300 sessions took 2.1 s, with the JVM's start.
