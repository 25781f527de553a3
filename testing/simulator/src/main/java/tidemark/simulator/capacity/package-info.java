/**
 * Simulates a home whose workers and thread can do only so much, and checks that it keeps working
 * through an overload and recovers after it. It runs on one thread, from a seed.
 */
package tidemark.simulator.capacity;
