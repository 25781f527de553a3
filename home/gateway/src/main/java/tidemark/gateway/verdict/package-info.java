/**
 * Records what a transaction has run, and works out what it has done to rows and to its session.
 */
package tidemark.gateway.verdict;
