package tidemark.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.frontend.security.UsersFile;
import tidemark.node.Secrets;

/** Edits the users in a folder of secrets. */
@Command(
    description = {
      "Add a user, change a password or remove a user.",
      "Changes DIR/users and its copy in each DIR/nodes/NAME. Copy that file to the nodes' machines; a running node notices it.",
      "",
      "  tidemark user add reports --read-only --dir secrets",
      ""
    })
final class UserCommand implements Callable<Integer> {
  private static final int PASSWORD_BYTES = 18;

  private enum Action {
    ADD,
    REMOVE
  }

  @Parameters(
      index = "0",
      paramLabel = "add|remove",
      description =
          "Adding a user who exists changes their password, and keeps their rights unless a flag says otherwise.")
  private Action action = Action.ADD;

  @Parameters(index = "1", paramLabel = "NAME", description = "The user.")
  private String name = "";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The folder that `tidemark init` made, or one node's.")
  private Path dir = Path.of("");

  @Option(names = "--read-only", description = "The user may not write.")
  private boolean readOnly;

  @Option(names = "--read-write", description = "The user may write. Default for a new user.")
  private boolean readWrite;

  @Option(
      names = "--password-stdin",
      description = "Read the password from standard input. Default: make one up and print it.")
  private boolean passwordOnStdin;

  @Override
  public Integer call() throws IOException {
    Path users = new Secrets(dir).users();
    if (!Files.exists(users)) {
      throw new UserError("%s has no users file: `tidemark init` makes one", dir);
    }
    if (readOnly && readWrite) {
      throw new UserError("give --read-only or --read-write, not both");
    }
    List<Path> copies = UserCopies.in(dir);
    UserCopies.requireNothingMore(users, copies);
    UsersFile content = UsersFile.read(users);
    String outcome = action == Action.ADD ? add(content) : remove(content);
    PrivateFiles.update(users, content.text());
    for (Path copy : copies) {
      PrivateFiles.update(copy, content.text());
    }
    System.out.println(outcome);
    return 0;
  }

  private String add(UsersFile content) throws IOException {
    Boolean couldWrite = content.rights().get(name);
    boolean mayWrite = readWrite || (!readOnly && (couldWrite == null || couldWrite));
    String password = passwordOnStdin ? readPassword() : randomPassword();
    content.put(name, password, mayWrite);
    return "%s%s %s (%s)"
        .formatted(
            passwordOnStdin ? "" : "password: " + password + "\n",
            couldWrite == null ? "added" : "changed",
            name,
            mayWrite ? "read-write" : "read-only");
  }

  private String remove(UsersFile content) {
    if (!content.remove(name)) {
      throw new UserError("there is no user '%s'", name);
    }
    return "removed " + name;
  }

  static String randomPassword() {
    byte[] random = new byte[PASSWORD_BYTES];
    new SecureRandom().nextBytes(random);
    return Base64.getUrlEncoder().encodeToString(random);
  }

  private static String readPassword() throws IOException {
    String line =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    if (line == null || line.isEmpty()) {
      throw new UserError("standard input held no password");
    }
    return line;
  }
}
