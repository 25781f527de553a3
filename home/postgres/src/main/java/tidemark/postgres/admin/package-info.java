/**
 * What Tidemark makes in the user's database, and what it needs of it: the checks, the publication
 * and the slot. Nothing here may make the application's writes fail or wait.
 */
package tidemark.postgres.admin;
