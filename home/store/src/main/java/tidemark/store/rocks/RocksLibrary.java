package tidemark.store.rocks;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;

/** RocksDB's native code, which has to be unpacked where programs may run. */
public final class RocksLibrary {
  private RocksLibrary() {}

  /** Tries this folder first, since each kill would leave a copy among the temporary files. */
  public static void load(Path folder) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    } catch (UnsatisfiedLinkError _) {
      NativeLibraryLoader.getInstance().loadLibrary(null);
    }
  }
}
