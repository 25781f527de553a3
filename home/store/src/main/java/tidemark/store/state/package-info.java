/**
 * What each replica makes of the replicated log: tables, outcomes, the log for caches and past
 * snapshots. The applier's thread changes it, and workers read its views.
 */
package tidemark.store.state;
