/**
 * Answers caches' requests at a replica, shares their fills, and keeps each site within its budget.
 * It runs on the node's scheduler thread, and reaches the data only through the origin's contracts.
 */
package tidemark.home;
