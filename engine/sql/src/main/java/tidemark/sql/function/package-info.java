/** The functions and operators that compute a value from their arguments alone. */
package tidemark.sql.function;
