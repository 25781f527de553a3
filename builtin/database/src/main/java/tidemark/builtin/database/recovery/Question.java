package tidemark.builtin.database.recovery;

import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.store.state.Milestone;

/**
 * Asks another replica where it stands. It names both ends, so that a wrong address cannot make one
 * replica count for two.
 *
 * @param run tells the asker's present run from its others
 * @param pass the one in the asker's folder or, if it is leaving, a new one for the other to keep
 * @param milestone the asker's, if it is starting
 */
public record Question(
    String from, String to, UUID run, UUID pass, Purpose purpose, Milestone milestone) {
  /** Why it is asked. */
  public enum Purpose {
    STANDING,
    /** The asker has started, and takes no part yet. */
    STARTING,
    /** The asker was sent a snapshot that it could not read, so a new one should be made. */
    SNAPSHOT,
    /** The asker only wants to know how far the replica has got, and will not wait long. */
    SIGHTING,
    LEAVING
  }

  private static final Purpose[] PURPOSES = Purpose.values();

  public boolean isLeaving() {
    return purpose == Purpose.LEAVING;
  }

  /**
   * What the other replica says.
   *
   * @param vouches that the asker's folder is the one with which it last stopped
   */
  public record Answer(Standing standing, boolean vouches, boolean lacksMilestone) {
    public byte[] encode() {
      ByteWriter out = new ByteWriter();
      standing.writeTo(out);
      return out.bool(vouches).bool(lacksMilestone).toBytes();
    }

    public static Answer decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Answer(Standing.readFrom(in), in.bool(), in.bool());
    }
  }

  @SuppressWarnings("EnumOrdinal")
  public byte[] encode() {
    ByteWriter out = new ByteWriter().string(from).string(to).uuid(run).uuid(pass);
    return milestone.writeTo(out.int8(purpose.ordinal())).toBytes();
  }

  public static Question decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Question(
        in.string(), in.string(), in.uuid(), in.uuid(), in.oneOf(PURPOSES), Milestone.readFrom(in));
  }
}
