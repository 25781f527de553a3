/**
 * The HTTP port: queries as JSON, health checks, and the routes that a node adds. Each connection
 * stays on one event loop.
 */
package tidemark.frontend.http;
