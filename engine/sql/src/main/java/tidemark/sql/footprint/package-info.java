/** Says what PostgreSQL's answer to a query can depend on, so that a site may keep it. */
package tidemark.sql.footprint;
