package tidemark.store.raftfiles;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.DurableFiles;
import tidemark.store.files.DataDirectory;

/**
 * Which cluster a folder belongs to. It is kept in the file CLUSTER.
 *
 * @param origin what the cluster started from; only folders of one origin can share a cluster
 * @param cluster null until the replicas have agreed on one
 * @param members the names of its replicas, sorted; empty while there is no cluster
 */
public record ClusterIdentity(String origin, @Nullable UUID cluster, List<String> members) {
  /** The origin of a cluster that started with no data. */
  public static final String EMPTY = "empty";

  /** The origin of a cluster that ran before clusters had identities. */
  public static final String RELEASE_0_1 = "version 0.1";

  private static final String SEED = "seed ";

  public static ClusterIdentity unsettled(String origin) {
    return new ClusterIdentity(origin, null, List.of());
  }

  public static ClusterIdentity ofSeed(String fingerprint) {
    return unsettled(SEED + fingerprint);
  }

  public boolean isSeeded() {
    return origin.startsWith(SEED);
  }

  /** Null if the folder has no such file. */
  public static @Nullable ClusterIdentity read(DataDirectory directory) throws IOException {
    if (!Files.exists(directory.identity())) {
      return null;
    }
    Properties fields = new Properties();
    try {
      fields.load(new StringReader(Files.readString(directory.identity())));
      String origin = required(fields, "origin");
      return fields.containsKey("cluster")
          ? new ClusterIdentity(
              origin,
              UUID.fromString(required(fields, "cluster")),
              List.of(required(fields, "members").split(",", -1)))
          : unsettled(origin);
    } catch (IllegalArgumentException e) {
      throw new IOException(directory.identity() + " is damaged: " + e.getMessage(), e);
    }
  }

  private static String required(Properties fields, String key) {
    String value = fields.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException("it has no " + key);
    }
    return value;
  }

  public void write(DataDirectory directory) throws IOException {
    Properties fields = new Properties();
    fields.setProperty("origin", origin);
    if (cluster != null) {
      fields.setProperty("cluster", cluster.toString());
      fields.setProperty("members", String.join(",", members));
    }
    StringWriter text = new StringWriter();
    fields.store(text, null);
    DurableFiles.replace(directory.identity(), text.toString());
  }

  public void writeTo(ByteWriter out) {
    out.string(origin).bool(cluster != null);
    if (cluster != null) {
      out.uuid(cluster);
    }
    out.list(members, (name, to) -> to.string(name));
  }

  public static ClusterIdentity readFrom(ByteReader in) {
    return new ClusterIdentity(
        in.string(), in.bool() ? in.uuid() : null, in.list(ByteReader::string));
  }
}
