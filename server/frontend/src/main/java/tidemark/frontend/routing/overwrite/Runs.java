package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.requests.RoutedNamespace;
import tidemark.frontend.routing.requests.RoutedStatement;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.frontend.routing.text.Text;

/** Finds what the messages of a group run, before any of them has been sent. */
final class Runs {
  /**
   * @param request a Query, an Execute or a FunctionCall
   * @param text null if it is not known
   * @param bind null unless that is in the group too
   */
  record Run(
      WaitingMessage request,
      @Nullable Text text,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind) {}

  private Runs() {}

  static List<Run> in(
      List<WaitingMessage> group,
      RoutedNamespace namespace,
      Function<String, @Nullable RoutedStatement> earlierPortals) {
    List<Run> runs = new ArrayList<>(1);
    Map<String, Text> parsed = new HashMap<>(0);
    Map<String, Run> bound = new HashMap<>(0);
    for (WaitingMessage request : group) {
      switch (request.type) {
        case 'Q' -> runs.add(new Run(request, request.text(), null, null));
        case 'F' -> runs.add(new Run(request, new Text("call", null), null, null));
        case 'P' -> parsed.put(request.statement, request.text());
        case 'B' -> {
          Text text = parsed.get(request.statement);
          bound.put(
              request.portal,
              text == null
                  ? of(request, namespace.get(request.statement), request)
                  : new Run(
                      request, text, new RoutedStatement(0, request.statement, text), request));
        }
        case 'E' -> {
          Run portal = bound.get(request.portal);
          runs.add(
              portal == null
                  ? of(request, earlierPortals.apply(request.portal), null)
                  : new Run(request, portal.text, portal.statement, portal.bind));
        }
        default -> {}
      }
    }
    return runs;
  }

  private static Run of(
      WaitingMessage request, @Nullable RoutedStatement statement, @Nullable WaitingMessage bind) {
    return statement == null
        ? new Run(request, null, null, null)
        : new Run(request, statement.text, statement, bind);
  }
}
