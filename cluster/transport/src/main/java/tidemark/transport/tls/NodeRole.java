package tidemark.transport.tls;

import java.util.Locale;

/** What a node's certificate lets it be. */
public enum NodeRole {
  REPLICA,
  CACHE,
  /** Any cache of one site, under a name of the form {@code SITE.LABEL}. */
  SITE;

  /** As it stands in a certificate's organizational unit. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
