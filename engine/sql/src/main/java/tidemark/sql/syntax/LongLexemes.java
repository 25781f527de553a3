package tidemark.sql.syntax;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The lexemes of a long text, kept as their places in it. As objects they could take a hundred
 * times as much memory as the text.
 */
final class LongLexemes extends AbstractList<Lexeme> implements RandomAccess {
  private static final Lexer.Kind[] KINDS = Lexer.Kind.values();
  private static final int BLOCK = 1 << 12;
  private static final int KIND_BITS = 4;

  private final String sql;

  /** For each lexeme its start with its kind, and then its end. */
  private final List<int[]> blocks = new ArrayList<>();

  private int size;

  LongLexemes(String sql) {
    this.sql = sql;
  }

  @SuppressWarnings("EnumOrdinal") // It never leaves this object.
  void append(Lexer.Kind kind, int start, int end) {
    if (size % BLOCK == 0) {
      blocks.add(new int[2 * BLOCK]);
    }
    int at = 2 * (size++ % BLOCK);
    blocks.getLast()[at] = start << KIND_BITS | kind.ordinal();
    blocks.getLast()[at + 1] = end;
  }

  @Override
  public Lexeme get(int index) {
    int[] block = blocks.get(Objects.checkIndex(index, size) / BLOCK);
    int at = 2 * (index % BLOCK);
    return Lexeme.of(
        KINDS[block[at] & ((1 << KIND_BITS) - 1)],
        sql.substring(block[at] >>> KIND_BITS, block[at + 1]));
  }

  @Override
  public int size() {
    return size;
  }
}
