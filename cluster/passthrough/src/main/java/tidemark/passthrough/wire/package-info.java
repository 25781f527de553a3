/**
 * What a site and the pool at home say to each other: PostgreSQL's messages as they are, and notes
 * of Tidemark's own in the same framing.
 */
package tidemark.passthrough.wire;
