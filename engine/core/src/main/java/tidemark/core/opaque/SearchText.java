package tidemark.core.opaque;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tidemark.core.ByteWriter;

/** Prints the types of text search from their binary forms. */
record SearchText(ByteBuffer in) {
  private static final int POSITION_BITS = 14;

  String vector() {
    return OpaqueText.joined(" ", in.getInt(), this::lexeme);
  }

  private String lexeme() {
    ByteWriter bytes = new ByteWriter();
    for (byte next = in.get(); next != 0; next = in.get()) {
      bytes.int8(next);
    }
    String text = new String(bytes.toBytes(), StandardCharsets.UTF_8);
    String word = "'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
    int count = in.getChar();
    return count == 0 ? word : word + ":" + OpaqueText.joined(",", count, this::weightedPosition);
  }

  private String weightedPosition() {
    int packed = in.getChar();
    return packed % (1 << POSITION_BITS) + List.of("", "C", "B", "A").get(packed >> POSITION_BITS);
  }
}
