/**
 * What each statement shape costs, and why it leaves the site. Every event loop counts for itself
 * in {@link tidemark.session.queries.Tallies}, and adds that to the node's figures a few times a
 * second.
 */
package tidemark.session.queries;
