/**
 * Has every cache of a site reflect a token. It has a thread of its own, which no transfer delays.
 */
package tidemark.forward.floor;
