package tidemark.frontend.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of a users file. It has a line for each user: the name, {@code read-only} or {@code
 * read-write}, and a SCRAM verifier.
 */
public final class UsersFile {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,62}");
  private static final String READ_ONLY = "read-only";
  private static final String READ_WRITE = "read-write";

  /** A user's rights, and the means to check their password. */
  record User(boolean mayWrite, Verifier verifier) {
    String format() {
      return (mayWrite ? READ_WRITE : READ_ONLY) + " " + verifier.format();
    }
  }

  private final Map<String, User> byName = new TreeMap<>();

  public static UsersFile read(Path file) throws IOException {
    List<String> lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
    UsersFile users = new UsersFile();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          users.parseLine(line);
        }
      } catch (IllegalArgumentException problem) {
        throw new IOException(file + ", line " + (i + 1) + ": " + problem.getMessage(), problem);
      }
    }
    return users;
  }

  private void parseLine(String line) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3
        || !NAME.matcher(fields[0]).matches()
        || !List.of(READ_ONLY, READ_WRITE).contains(fields[1])) {
      throw new IllegalArgumentException(
          "expected a name, read-only or read-write, and a verifier");
    }
    User user = new User(fields[1].equals(READ_WRITE), Verifier.parse(fields[2]));
    if (byName.put(fields[0], user) != null) {
      throw new IllegalArgumentException("a second line for " + fields[0]);
    }
  }

  /** Adds a user, or replaces their password and rights. */
  public UsersFile put(String name, String password, boolean mayWrite) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a user name has 1 to 63 letters, digits and _ . @ -, and starts with none of . @ -");
    }
    if (password.isEmpty()) {
      throw new IllegalArgumentException("the password is empty");
    }
    byte[] salt = Users.randomBytes(Verifier.SALT_BYTES);
    byName.put(name, new User(mayWrite, Verifier.derive(password, salt, Verifier.ITERATIONS)));
    return this;
  }

  /** Tells whether there was such a user. */
  public boolean remove(String name) {
    return byName.remove(name) != null;
  }

  /** The names, each with whether that user may write. */
  public Map<String, Boolean> rights() {
    Map<String, Boolean> rights = new TreeMap<>();
    byName.forEach((name, user) -> rights.put(name, user.mayWrite));
    return rights;
  }

  @Nullable User get(String name) {
    return byName.get(name);
  }

  public String text() {
    StringBuilder text = new StringBuilder("# name, read-only or read-write, SCRAM verifier\n");
    byName.forEach((name, user) -> text.append(name + " " + user.format() + "\n"));
    return text.toString();
  }
}
