package tidemark.forward.home;

import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to the application. */
public interface AppSockets {
  /** Gives one that is ready for a request, or null. */
  void connect(Consumer<@Nullable Channel> then);

  /** The {@code Host} of a request that names none. */
  String authority();
}
