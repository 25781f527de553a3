package tidemark.check.run;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Who the clients are. With an authority they use TLS, and check each node's certificate. */
public record Login(String user, String password, String database, @Nullable Path authority) {}
