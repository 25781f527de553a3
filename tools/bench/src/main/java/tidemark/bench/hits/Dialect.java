package tidemark.bench.hits;

import io.netty.buffer.ByteBuf;

/** How one kind of server is asked for the value of a key. */
public interface Dialect {
  /** What a message from the server amounts to. */
  enum Heard {
    /** Only part of one has come, and it has not been consumed. */
    NOTHING_YET,
    VALUE,
    OTHER
  }

  /** What a new connection sends first. */
  void open(ByteBuf out);

  void ask(ByteBuf out, int key);

  void endPipeline(ByteBuf out);

  /** Consumes one message. Throws if it is an error, or says that a key has no value. */
  Heard hear(ByteBuf in);
}
