/**
 * Which node of a site looks after which block, and the requests between those nodes. It runs on
 * the node's scheduler thread. All of it is a hint, which affects speed and never an answer.
 */
package tidemark.cache.placement;
