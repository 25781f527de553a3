package tidemark.core.collation;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A locale's order, by the very function that PostgreSQL calls. As there, bytes break its ties.
 * Sort keys from {@code strxfrm} would not do, since glibc's have disagreed with its comparisons.
 */
@SuppressWarnings("restricted")
record SystemCollator(String version, Comparator<byte[]> order, long sampleHash) {
  private static final int LC_COLLATE_MASK = 1 << 3;
  private static final int NEWEST_ICU = 99;
  private static final int OLDEST_ICU = 60;
  private static final Linker LINKER = Linker.nativeLinker();

  /** Only a server's catalog adds to it. What is opened stays open. */
  private static final Map<String, Optional<SystemCollator>> OPENED = new ConcurrentHashMap<>();

  private interface NativeOrder {
    int compare(byte[] left, byte[] right) throws Throwable;
  }

  /** The C library's comparison, as a constant so that the compiler inlines the call. */
  private static final class Glibc {
    static final MethodHandle COMPARE =
        function(LINKER.defaultLookup(), "strcoll_l", JAVA_INT, ADDRESS, ADDRESS, ADDRESS);
  }

  /** Null if this machine has no such library or locale. */
  static @Nullable SystemCollator find(char provider, String locale) {
    return OPENED.computeIfAbsent(provider + locale, _ -> open(provider, locale)).orElse(null);
  }

  private static Optional<SystemCollator> open(char provider, String locale) {
    try {
      return Optional.ofNullable(provider == 'i' ? openIcu(locale) : openGlibc(locale));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot open the locale " + locale, e);
    }
  }

  private static @Nullable SystemCollator openGlibc(String locale) throws Throwable {
    SymbolLookup libc = LINKER.defaultLookup();
    if (libc.find("gnu_get_libc_version").isEmpty()) {
      return null;
    }
    MethodHandle create =
        LINKER.downcallHandle(
            libc.findOrThrow("newlocale"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS, ADDRESS));
    MemorySegment name = Arena.ofAuto().allocateFrom(locale);
    var handle = (MemorySegment) create.invokeExact(LC_COLLATE_MASK, name, MemorySegment.NULL);
    if (handle.address() == 0) {
      return null;
    }
    var version = (MemorySegment) function(libc, "gnu_get_libc_version", ADDRESS).invokeExact();
    return of(
        version.reinterpret(Long.MAX_VALUE).getString(0),
        (a, b) -> (int) Glibc.COMPARE.invokeExact(terminated(a), terminated(b), handle));
  }

  private static @Nullable SystemCollator openIcu(String locale) throws Throwable {
    for (int release = NEWEST_ICU; release >= OLDEST_ICU; release--) {
      SymbolLookup icu;
      try {
        icu = SymbolLookup.libraryLookup("libicui18n.so." + release, Arena.global());
      } catch (IllegalArgumentException _) {
        continue;
      }
      return openIcu(locale, icu, "_" + release);
    }
    return null;
  }

  private static @Nullable SystemCollator openIcu(String locale, SymbolLookup icu, String suffix)
      throws Throwable {
    Arena arena = Arena.ofAuto();
    MethodHandle create =
        LINKER.downcallHandle(
            icu.findOrThrow("ucol_open" + suffix),
            FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
    var handle =
        (MemorySegment) create.invokeExact(arena.allocateFrom(locale), arena.allocate(JAVA_INT));
    if (handle.address() == 0) {
      return null;
    }
    MemorySegment version = arena.allocate(4);
    LINKER
        .downcallHandle(
            icu.findOrThrow("ucol_getVersion" + suffix),
            FunctionDescriptor.ofVoid(ADDRESS, ADDRESS))
        .invokeExact(handle, version);
    MethodHandle compare =
        function(
            icu,
            "ucol_strcollUTF8" + suffix,
            JAVA_INT,
            ADDRESS,
            ADDRESS,
            JAVA_INT,
            ADDRESS,
            JAVA_INT,
            ADDRESS);
    return of(
        icuVersion(version.toArray(JAVA_BYTE)),
        (a, b) -> {
          MemorySegment left = MemorySegment.ofArray(a);
          MemorySegment right = MemorySegment.ofArray(b);
          MemorySegment status = MemorySegment.ofArray(new int[1]);
          return (int) compare.invokeExact(handle, left, a.length, right, b.length, status);
        });
  }

  /** ICU prints at least two of the four numbers, and no zeros at the end. */
  private static String icuVersion(byte[] numbers) {
    int count = numbers[3] != 0 ? 4 : numbers[2] != 0 ? 3 : 2;
    return IntStream.range(0, count)
        .mapToObj(i -> Integer.toString(numbers[i] & 0xFF))
        .collect(Collectors.joining("."));
  }

  private static SystemCollator of(String version, NativeOrder library) {
    Comparator<byte[]> order =
        (left, right) -> {
          int byBytes = Arrays.compareUnsigned(left, right);
          try {
            int byLibrary = byBytes == 0 ? 0 : library.compare(left, right);
            return byLibrary != 0 ? byLibrary : byBytes;
          } catch (Throwable e) {
            throw new IllegalStateException(e);
          }
        };
    return new SystemCollator(version, order, Sample.hashIn(order));
  }

  /** A function that returns quickly, and so may be handed arrays on the heap. */
  private static MethodHandle function(
      SymbolLookup library, String name, MemoryLayout result, MemoryLayout... parameters) {
    return LINKER.downcallHandle(
        library.findOrThrow(name),
        FunctionDescriptor.of(result, parameters),
        Linker.Option.critical(true));
  }

  private static MemorySegment terminated(byte[] text) {
    return MemorySegment.ofArray(Arrays.copyOf(text, text.length + 1));
  }
}
