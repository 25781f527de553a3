package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.frontend.security.UsersFile;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.NodeRole;

class SecretsCommandsTest {
  @TempDir private Path dir;
  private Path users;

  @BeforeEach
  void init() {
    assertEquals(0, run("init db-1=localhost eu-1=localhost"));
    users = dir.resolve("nodes/eu-1/users");
  }

  @Test
  void aNewPasswordKeepsTheRightsUnlessAFlagChangesThem() throws IOException {
    assertEquals(0, run("user add reports --read-only"));
    String before = Files.readString(users);
    assertEquals(0, run("user add reports"));
    assertNotEquals(before, Files.readString(users));
    assertEquals(0, run("user add tidemark"));
    assertEquals(Map.of("reports", false, "tidemark", true), UsersFile.read(users).rights());

    assertEquals(1, run("user add reports --read-write --read-only"));
    assertEquals(0, run("user add reports --read-write"));
    assertEquals(0, run("user add tidemark --read-only"));
    assertEquals(Map.of("reports", true, "tidemark", false), UsersFile.read(users).rights());
  }

  @Test
  void aUserWhoIsOnlyInANodesCopyIsNotLost() throws IOException {
    Files.writeString(users, UsersFile.read(users).put("app", "secret", true).text());
    assertEquals(1, run("user add reports"));
    assertEquals(1, run("init --renew eu-1=localhost"));
    assertTrue(UsersFile.read(users).rights().containsKey("app"));

    Files.writeString(dir.resolve("users"), Files.readString(users));
    assertEquals(0, run("user remove app"));
  }

  @Test
  void changedFilesKeepTheirMode() throws IOException {
    Files.setPosixFilePermissions(users, PosixFilePermissions.fromString("rw-r-----"));
    changeEverything();
    assertEquals("rw-r-----", PosixFilePermissions.toString(Files.getPosixFilePermissions(users)));
  }

  @Test
  void filesThatRootChangesKeepTheirOwner() throws IOException {
    assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can give files away");
    List<Path> files = List.of(dir.resolve("users"), users, dir.resolve("nodes/eu-1/node.key"));
    for (Path file : files) {
      Files.setAttribute(file, "unix:uid", 4242);
      Files.setAttribute(file, "unix:gid", 4343);
    }
    changeEverything();
    for (Path file : files) {
      assertEquals(Map.of("uid", 4242, "gid", 4343), Files.readAttributes(file, "unix:uid,gid"));
    }
  }

  @Test
  void certificatesStateRolesWhichRenewalKeeps() throws IOException {
    assertEquals(0, run("init --replicas=alpha alpha=localhost db-site-1=localhost"));
    assertEquals(0, run("init --renew alpha=localhost eu-1=localhost"));
    assertTrue(isReplica("db-1"));
    assertTrue(isReplica("alpha"));
    assertFalse(isReplica("eu-1"));
    assertFalse(isReplica("db-site-1"));
    assertEquals(1, run("init --replicas=absent beta=localhost"));
  }

  private boolean isReplica(String node) throws IOException {
    return CertificateAuthority.isFor(
        NodeRole.REPLICA, Files.readString(dir.resolve("nodes/" + node + "/node.crt")));
  }

  private void changeEverything() {
    for (String command : List.of("user add a", "user remove a", "init --renew eu-1=localhost")) {
      assertEquals(0, run(command));
    }
  }

  private int run(String command) {
    String[] args = (command + " --dir=" + dir).split(" ", -1);
    return Main.commandLine(args).execute(args);
  }
}
