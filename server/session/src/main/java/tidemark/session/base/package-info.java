/**
 * Takes a session's messages through the protocol, for either kind of database, and has what the
 * sessions of one event loop share.
 */
package tidemark.session.base;
