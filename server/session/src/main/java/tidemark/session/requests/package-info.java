/** A client's messages as they wait, and the statements, portals and unsent rows that they make. */
package tidemark.session.requests;
