package tidemark.postgres.mirror;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.catalog.Followable;

/** What is stored of a served table, so that a later leader can go on with its rows. */
record Kept(UUID shape, List<Followable.IndexKey> keys, List<Integer> indexIds) {
  static byte[] encode(List<Kept> tables) {
    return new ByteWriter().list(tables, Kept::writeTo).toBytes();
  }

  static List<Kept> decode(byte[] bytes) {
    return new ByteReader(bytes)
        .list(
            in ->
                new Kept(
                    in.uuid(),
                    in.list(
                        key -> new Followable.IndexKey(key.string(), key.list(ByteReader::varInt))),
                    in.list(ByteReader::varInt)));
  }

  private void writeTo(ByteWriter out) {
    out.uuid(shape);
    out.list(keys, (key, to) -> writeNumbers(key.columns(), to.string(key.name())));
    writeNumbers(indexIds, out);
  }

  private static void writeNumbers(List<Integer> numbers, ByteWriter out) {
    out.list(numbers, (number, to) -> to.varLong(number));
  }
}
