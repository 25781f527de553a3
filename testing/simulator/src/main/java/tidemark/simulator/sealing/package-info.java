/**
 * Runs the shipped seal protocol between a model of PostgreSQL and a model of the store. Whenever
 * it calls the server, the rest of the world takes some steps that follow from the seed.
 */
package tidemark.simulator.sealing;
