package tidemark.passthrough.tunnel;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;

/**
 * A site's word on how long it will keep a stream, if it hears no more from home. That counts from
 * a reading of home's clock that the site has heard, so no delay can make a permit last longer.
 *
 * @param issuedNanos by the site's clock. The latest permit replaces the others.
 * @param homeNanos by home's {@link WakingClock}
 */
record Permit(long issuedNanos, long homeNanos, Terms terms) {
  static final Permit NONE = new Permit(0, 0, new Terms(0, 0));

  /**
   * @param startMillis for so long the site cannot have given the stream up
   * @param runMillis after so long it has, and its client's next try may be at home
   */
  record Terms(long startMillis, long runMillis) {
    void writeTo(ByteWriter out) {
      out.varLong(startMillis).varLong(runMillis);
    }

    static Terms readFrom(ByteReader in) {
      return new Terms(in.varLong(), in.varLong());
    }
  }

  boolean letsStartAt(long nanos) {
    return nanos < homeNanos + terms.startMillis * Scheduler.MILLIS;
  }

  boolean letsRunAt(long nanos) {
    return nanos < homeNanos + terms.runMillis * Scheduler.MILLIS;
  }

  void writeTo(ByteWriter out) {
    terms.writeTo(out.varLong(issuedNanos).varLong(homeNanos));
  }

  static Permit readFrom(ByteReader in) {
    return new Permit(in.varLong(), in.varLong(), Terms.readFrom(in));
  }
}
