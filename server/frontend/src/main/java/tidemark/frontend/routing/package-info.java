/**
 * Sessions in front of PostgreSQL. Each group of a client's messages is either answered whole in
 * the site, or passed through whole. A session belongs to its connection's event loop.
 */
package tidemark.frontend.routing;
