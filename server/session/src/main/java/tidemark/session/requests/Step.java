package tidemark.session.requests;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;

/** A part of an answer that the site has settled on. */
public interface Step {
  /** How much is written before the caller is given the chance to send it. */
  int CHUNK_BYTES = 64 << 10;

  Step NOTHING = _ -> true;

  /** Gives false if it has more to write, because it has filled a chunk or has to wait for rows. */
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

  /** The answer to a Describe of a statement. */
  static Step description(List<Integer> parameterOids, RowFormat format) {
    return out -> {
      out.begin('t').int16(parameterOids.size());
      parameterOids.forEach(out::int32);
      out.end();
      format.describe(out);
      return true;
    };
  }

  /** It stops only where one of these does. */
  static Step together(List<Step> steps) {
    ArrayDeque<Step> left = new ArrayDeque<>(steps);
    return out -> {
      while (!left.isEmpty() && left.getFirst().writeTo(out)) {
        left.remove();
      }
      return left.isEmpty();
    };
  }
}
