package tidemark.simulator.model;

/** A result's column, with PostgreSQL's number for its type. */
public record Column(String name, int typeOid) {}
