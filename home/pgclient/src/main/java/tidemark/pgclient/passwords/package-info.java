/** PostgreSQL's exchanges of passwords, and the passwords that expire. */
package tidemark.pgclient.passwords;
