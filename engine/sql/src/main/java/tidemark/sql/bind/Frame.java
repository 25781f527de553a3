package tidemark.sql.bind;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.UserFunction;
import tidemark.sql.plan.Refusal;

/**
 * Under whose rights and search path a part of a statement is bound. An empty role is the viewer.
 *
 * @param user what {@code current_user} gives, who must be allowed to call its functions
 * @param reader who must be allowed to read its tables, which in a view is the view's owner
 * @param path the one that a function has set, or null for the session's
 * @param isStored whether its names were found when it was made, and so have their schemas
 * @param depth how many views, policies and functions lie around it
 */
record Frame(String user, String reader, @Nullable List<String> path, boolean isStored, int depth) {
  static final Frame STATEMENT = new Frame("", "", null, false, 0);

  private static final int MAX_DEPTH = 16;

  Frame {
    if (depth > MAX_DEPTH) {
      throw Refusal.because("its views, policies or functions are nested too deeply");
    }
  }

  /** Within a view or a policy. An empty role is this frame's user. */
  Frame inStoredText(String role) {
    return new Frame(user, role.isEmpty() ? user : role, path, true, depth + 1);
  }

  Frame inFunction(UserFunction function, String runsAs) {
    return new Frame(
        runsAs,
        runsAs,
        function.path() == null ? path : function.path(),
        function.traits().contains(UserFunction.Trait.PARSED),
        depth + 1);
  }

  /** Whether another role reads the session's path, which may then lead through other schemas. */
  boolean hasUnknownPath() {
    return !isStored && path == null && !user.isEmpty();
  }
}
