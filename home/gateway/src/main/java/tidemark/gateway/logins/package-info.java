/** Tries logins on PostgreSQL, reads how they start, and watches their roles. */
package tidemark.gateway.logins;
