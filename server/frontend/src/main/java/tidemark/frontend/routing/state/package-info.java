/** What a session is in the site, and what the sessions of one event loop share. */
package tidemark.frontend.routing.state;
