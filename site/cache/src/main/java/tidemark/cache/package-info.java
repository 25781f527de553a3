/**
 * A cache node as its sessions and its feed see it. It is handed its clock, network and randomness,
 * so the simulator runs it unchanged.
 */
package tidemark.cache;
