# What clusters share

Clusters of different releases meet only in PostgreSQL, so these forms must not change. `NAME` has underscores for hyphens.

| What | Form |
|---|---|
| Publication | `tidemark`, or `tidemark_cluster_NAME` |
| Its comment | `Used at HOST:PORT on timeline N in run START after adoption N`. Once the cluster has [a record](../the-record-of-servers.md), ` of system N, succession N, past timeline N, after [HOSTS]. Record ID generation N of DATABASE at HOSTS` follows. 0.3.1 cannot read that, so `adopt` adds it to no comment that lacks it. |
| Its function | `PUBLICATION_migrations.tidemark_unpublish(regclass)` |
| What is taken out | The comment of the publication `tidemark_taken_out` or `tidemark_taken_out_NAME`, in the JSON of `/v1/taken-out` |
| Slot | `tidemark_` or `tidemark_NAME_`, and the database's oid |
| Mark of a widened replica identity | `SELECT (cmax)` granted to `pg_read_all_data` |
| A home node's `application_name` | `tidemark home PROCESS OFFSET TAKEN-TIED/WANTED+BESIDES`, with the offset in base 36, and `!` after a refused connection |
| Those of a pause and its answer | `tidemark pause ID SECONDS DROPS_SLOT` and `tidemark heard ID` |
| Token | WAL position + offset + 1 |

The highest offset wins. While another cluster's publication exists, a node uses one only after it has stood for 2.1 s, and for 2 s after its last look.
