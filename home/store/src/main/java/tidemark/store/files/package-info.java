/**
 * A replica's data folder and its backups: their layout, format and permissions. One thread at a
 * time uses each. It knows nothing of other replicas.
 */
package tidemark.store.files;
