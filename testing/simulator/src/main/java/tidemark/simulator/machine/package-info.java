/** Threads and sockets for shipped code that expects real ones, on a simulated node. */
package tidemark.simulator.machine;
