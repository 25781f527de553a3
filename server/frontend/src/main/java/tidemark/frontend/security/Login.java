package tidemark.frontend.security;

/** A user as the users file had them when their password was checked. */
public final class Login {
  final String name;
  final UsersFile.User user;

  Login(String name, UsersFile.User user) {
    this.name = name;
    this.user = user;
  }

  public boolean mayWrite() {
    return user.mayWrite();
  }
}
