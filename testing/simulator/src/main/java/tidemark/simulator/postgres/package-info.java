/**
 * A model of PostgreSQL, with just enough of its protocol, its catalog and its stream for the
 * shipped pool and mirror. It knows statements by their text, and fails the run at any other.
 */
package tidemark.simulator.postgres;
