package tidemark.session.uplink;

/** A user in one database. */
record Role(String user, String database) {}
