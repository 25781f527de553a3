package tidemark.frontend.security;

import com.ongres.scram.common.ScramFunctions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tidemark.core.SqlException;

/**
 * Who may connect. The users file has a line for each: the name, {@code read-only} or {@code
 * read-write}, and a SCRAM verifier. Safe for any thread.
 */
public final class Users {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,62}");
  private static final String READ_ONLY = "read-only";
  private static final String READ_WRITE = "read-write";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A user's rights, and the means to check their password. */
  record User(boolean mayWrite, Verifier verifier) {}

  private final Path file;
  private final byte[] decoyKey = randomBytes(Verifier.KEY_BYTES);
  private volatile Map<String, User> byName = Map.of();
  private volatile List<String> lines = List.of();

  private Users(Path file) {
    this.file = file;
  }

  public static Users load(Path file) throws IOException {
    Users users = new Users(file);
    users.reload();
    return users;
  }

  /** Reads the file again, and tells whether it has changed. If it is faulty, nothing does. */
  boolean reload() throws IOException {
    List<String> latest = Files.readAllLines(file);
    if (latest.equals(lines)) {
      return false;
    }
    byName = parse(file, latest);
    lines = latest;
    return true;
  }

  /** Adds a user to a file, which need not exist, or replaces their password and rights. */
  public static void put(Path file, String name, String password, boolean mayWrite)
      throws IOException {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a user name has 1 to 63 letters, digits and _ . @ -, and starts with none of . @ -");
    }
    if (password.isEmpty()) {
      throw new IllegalArgumentException("the password is empty");
    }
    Map<String, User> users = Files.exists(file) ? read(file) : new TreeMap<>();
    byte[] salt = randomBytes(Verifier.SALT_BYTES);
    users.put(name, new User(mayWrite, Verifier.derive(password, salt, Verifier.ITERATIONS)));
    write(file, users);
  }

  /** Removes a user from a file, and tells whether there was one. */
  public static boolean remove(Path file, String name) throws IOException {
    Map<String, User> users = read(file);
    if (users.remove(name) == null) {
      return false;
    }
    write(file, users);
    return true;
  }

  /** The names in a file, each with whether that user may write. */
  public static Map<String, Boolean> list(Path file) throws IOException {
    Map<String, Boolean> rights = new TreeMap<>();
    read(file).forEach((name, user) -> rights.put(name, user.mayWrite));
    return rights;
  }

  public ScramExchange newExchange(String name) {
    return new ScramExchange(find(name), Verifier.base64(randomBytes(18)));
  }

  public static SqlException wrongPassword(String name) {
    return new SqlException("28P01", "password authentication failed for user \"" + name + "\"");
  }

  /** An unknown name gets a decoy that no password fits, so that it fails like a known one. */
  User find(String name) {
    User user = byName.get(name);
    if (user != null) {
      return user;
    }
    byte[] hash =
        ScramFunctions.hmac(Verifier.MECHANISM, decoyKey, name.getBytes(StandardCharsets.UTF_8));
    byte[] salt = Arrays.copyOf(hash, Verifier.SALT_BYTES);
    return new User(false, new Verifier(Verifier.ITERATIONS, salt, decoyKey, decoyKey));
  }

  private static Map<String, User> read(Path file) throws IOException {
    return parse(file, Files.readAllLines(file));
  }

  private static Map<String, User> parse(Path file, List<String> lines) throws IOException {
    Map<String, User> users = new TreeMap<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          parseLine(line, users);
        }
      } catch (IllegalArgumentException problem) {
        throw new IOException(file + ", line " + (i + 1) + ": " + problem.getMessage(), problem);
      }
    }
    return users;
  }

  private static void parseLine(String line, Map<String, User> users) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3
        || !NAME.matcher(fields[0]).matches()
        || !List.of(READ_ONLY, READ_WRITE).contains(fields[1])) {
      throw new IllegalArgumentException(
          "expected a name, read-only or read-write, and a verifier");
    }
    User user = new User(fields[1].equals(READ_WRITE), Verifier.parse(fields[2]));
    if (users.put(fields[0], user) != null) {
      throw new IllegalArgumentException("a second line for " + fields[0]);
    }
  }

  /**
   * Replaces the file in one step. Like any temporary file, the new one is private to its owner.
   */
  private static void write(Path file, Map<String, User> users) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("# name, read-only or read-write, SCRAM verifier");
    users.forEach(
        (name, user) ->
            lines.add(
                String.join(
                    " ", name, user.mayWrite ? READ_WRITE : READ_ONLY, user.verifier.format())));
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), "users", ".new");
    try {
      Files.write(draft, lines, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
