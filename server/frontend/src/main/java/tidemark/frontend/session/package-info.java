/**
 * What a client's statements mean: settings, tokens, transactions and prepared statements. A
 * session belongs to one event loop, knows no wire format, and calls only a Backend.
 */
package tidemark.frontend.session;
