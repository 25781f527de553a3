/** What a session is in the site, and what its client has been told of that. */
package tidemark.session.state;
