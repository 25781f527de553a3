/**
 * Turns a text into a plan, keeps the plans of one catalog, and proves that a plan gives what
 * PostgreSQL would. It stands on {@code write}, {@code bind} and {@code join}, in that order.
 */
package tidemark.sql.planner;
