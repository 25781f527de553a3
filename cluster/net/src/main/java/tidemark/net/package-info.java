/**
 * How protocol code sends messages to other nodes, whether the network is real or simulated.
 * Messages arrive on the node's scheduler thread. It touches only core.
 */
package tidemark.net;
