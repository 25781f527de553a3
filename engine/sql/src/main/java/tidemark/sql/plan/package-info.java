/**
 * What a finished plan offers. It is immutable and shared by all threads, and reads rows only
 * through a RowSource. {@code planner} makes one.
 */
package tidemark.sql.plan;
