/**
 * Expressions and operators. They are immutable: all the state of one execution is in its Run,
 * which belongs to one thread. It never plans.
 */
package tidemark.sql.exec;
