package tidemark.frontend.uplink;

/** A user in one database. */
record Role(String user, String database) {}
