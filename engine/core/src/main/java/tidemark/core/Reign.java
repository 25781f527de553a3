package tidemark.core;

/**
 * A primary's place among those that a database has had. An adoption outranks any timeline.
 * Timelines can be compared only within one system, which an upgrade replaces.
 */
public record Reign(long system, long timeline, long adoption) {
  public Reign(long system, long timeline) {
    this(system, timeline, 0);
  }

  public boolean follows(Reign other) {
    if (adoption != other.adoption) {
      return adoption > other.adoption;
    }
    return system == other.system && timeline > other.timeline;
  }

  public void writeTo(ByteWriter out) {
    out.int64(system).varLong(timeline).varLong(adoption);
  }

  public static Reign readFrom(ByteReader in) {
    return new Reign(in.int64(), in.varLong(), in.varLong());
  }
}
