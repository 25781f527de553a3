/**
 * Event loops, clocks and sockets for this operating system. Each timer belongs to one loop. It
 * knows no protocol.
 */
package tidemark.transport.loop;
