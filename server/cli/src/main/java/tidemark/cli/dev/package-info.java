/** Runs a whole cluster on one machine, a process for each node, and injects faults into it. */
package tidemark.cli.dev;
