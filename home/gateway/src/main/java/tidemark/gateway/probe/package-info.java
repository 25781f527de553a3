/**
 * The queries by which home asks PostgreSQL what a statement has changed. They run in the user's
 * transaction, under the user's role and settings, so they are written not to fail: text crosses in
 * ASCII, and every name and operator is qualified.
 */
package tidemark.gateway.probe;
