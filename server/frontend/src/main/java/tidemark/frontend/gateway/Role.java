package tidemark.frontend.gateway;

/** A user in one database. */
record Role(String user, String database) {}
