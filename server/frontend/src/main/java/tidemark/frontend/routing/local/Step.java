package tidemark.frontend.routing.local;

import java.util.function.Consumer;
import tidemark.core.ByteReader;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;
import tidemark.sql.ResultRows;

/** A part of an answer that the site has settled on. */
public interface Step {
  /** How much is written before the caller is given the chance to send it. */
  int CHUNK_BYTES = 64 << 10;

  /** Gives false if it has more to write, once the client has taken this much. */
  boolean writeTo(Output out);

  static Step of(Consumer<Output> write) {
    return out -> {
      write.accept(out);
      return true;
    };
  }

  /** A message that has nothing but its type. */
  static Step signal(char type) {
    return out -> {
      out.signal(type);
      return true;
    };
  }

  /** A result's rows, no faster than the client takes them. */
  static Step rows(ResultRows result, RowFormat format) {
    ByteReader rows = new ByteReader(result.bytes());
    return out -> {
      if (rows.position() == 0 && format.writeIfSmall(result, out)) {
        return true;
      }
      while (rows.remaining() > 0 && out.size() < CHUNK_BYTES) {
        format.writeRow(rows, out);
      }
      return rows.remaining() == 0;
    };
  }
}
