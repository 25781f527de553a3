package tidemark.disk.blocks;

import java.util.zip.CRC32C;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** Where some compressed bytes lie in the file, and what they must be. */
record Extent(int slot, int length, int checksum) {
  static int checksumOf(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }

  int endSlot() {
    return slot + Math.ceilDiv(length, DiskFile.SLOT_BYTES);
  }

  void writeTo(ByteWriter out) {
    out.varLong(slot).varLong(length).varLong(Integer.toUnsignedLong(checksum));
  }

  static Extent readFrom(ByteReader in) {
    return new Extent(in.varInt(), in.varInt(), (int) in.varLong());
  }
}
