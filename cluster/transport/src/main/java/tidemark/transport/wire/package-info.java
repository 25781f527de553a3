/**
 * What connections of every kind share: framing, the greeting, and counters. A reader belongs to
 * its connection's event loop. It opens no socket.
 */
package tidemark.transport.wire;
