package tidemark.net;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The home nodes, at the addresses by which this node reaches them. The list begins as it was
 * configured, follows what those nodes say, and is never empty. Any thread may use it, and an
 * iterator or a stream sees one state of it.
 */
public final class HomeNodes extends AbstractList<Peer> {
  static final int MAX_NODES = 16;
  private static final int MAX_NAMES = 1024;

  /** Whom certificates let speak as a home node. */
  public interface Trust {

    /** Whether a node of this name has shown a home node's certificate. */
    boolean isCertified(String name);

    void extendTo(String name);
  }

  /**
   * The latest that is known of one name.
   *
   * @param peer with the address that it gives for itself
   * @param version rises at each change; 0 for what is only configured
   */
  record Word(Peer peer, long version, boolean isForgotten) {
    void writeTo(ByteWriter out) {
      peer.writeTo(out);
      out.varLong(version).bool(isForgotten);
    }

    static Word readFrom(ByteReader in) {
      return new Word(Peer.readFrom(in), in.varLong(), in.bool());
    }
  }

  private final Peer self;
  private final Trust trust;
  private final Map<String, Peer> configured = new HashMap<>();

  // All guarded by this.
  private final Map<String, Word> words = new LinkedHashMap<>();

  /** Those that are tried at their own address, and not at the configured one. */
  private final Set<String> moved = new HashSet<>();

  private volatile List<Peer> current = List.of();

  /**
   * @param startMicros by the wall clock, which mostly puts this process's word after any earlier
   */
  public HomeNodes(Peer self, List<Peer> given, Trust trust, long startMicros) {
    this.self = self;
    this.trust = trust;
    for (Peer peer : given) {
      configured.put(peer.name(), peer);
      put(isSelf(peer) ? new Word(self, startMicros, false) : new Word(peer, 0, false));
    }
  }

  /** Adds a node at its own word. False if it may not be a home node, or there are too many. */
  public synchronized boolean admit(Peer newcomer) {
    if (newcomer.site().equals(self.site()) && trust.isCertified(newcomer.name())) {
      Word last = words.get(newcomer.name());
      learn(List.of(new Word(newcomer, last == null ? 1 : last.version + 1, false)));
    }
    return !isSelf(newcomer) && has(newcomer.name());
  }

  /** It comes back if it is ever heard from. */
  public synchronized void forget(String name) {
    Word last = words.get(name);
    if (last != null) {
      learn(List.of(new Word(last.peer, last.version + 1, true)));
    }
  }

  public boolean has(String name) {
    return stream().anyMatch(peer -> peer.name().equals(name));
  }

  /** Takes in what a home node knows. */
  synchronized void learn(List<Word> news) {
    for (Word word : news) {
      Word last = words.get(word.peer.name());
      if (last == null ? words.size() >= MAX_NAMES : word.version <= last.version) {
        continue;
      }
      if (isSelf(word.peer)) {
        words.computeIfPresent(self.name(), (_, _) -> new Word(self, word.version + 1, false));
      } else if (has(word.peer.name())
          ? !word.isForgotten || size() > 1
          : word.isForgotten || size() < MAX_NODES) {
        put(word);
      }
    }
  }

  /** Takes up nodes, or new addresses for them, until the nodes themselves have spoken. */
  synchronized void relist(List<Peer> found) {
    for (Peer peer : found) {
      if (!isSelf(peer) && (has(peer.name()) || size() < MAX_NODES)) {
        moved.add(peer.name());
        put(new Word(peer, 0, false));
      }
    }
  }

  synchronized List<Word> words() {
    return List.copyOf(words.values());
  }

  /** Whether it is reached at the address that it gives for itself. */
  synchronized boolean isDirect(Peer peer) {
    Word word = words.get(peer.name());
    return word != null && word.version > 0 && word.peer.address().equals(peer.address());
  }

  /** Changes from a node's configured address to its own, or back. */
  synchronized void tryOtherAddress(String name) {
    if (!moved.remove(name)) {
      moved.add(name);
    }
    refresh();
  }

  private void put(Word word) {
    words.put(word.peer.name(), word);
    trust.extendTo(word.peer.name());
    refresh();
  }

  private void refresh() {
    current =
        words.values().stream()
            .filter(word -> !word.isForgotten)
            .map(Word::peer)
            .map(
                peer ->
                    moved.contains(peer.name()) ? peer : configured.getOrDefault(peer.name(), peer))
            .toList();
  }

  private boolean isSelf(Peer peer) {
    return peer.name().equals(self.name());
  }

  /** It wraps around, since the list may have shrunk after the caller took its size. */
  @Override
  public Peer get(int index) {
    List<Peer> now = current;
    return now.get(index % now.size());
  }

  @Override
  public int size() {
    return current.size();
  }

  @Override
  public Iterator<Peer> iterator() {
    return current.iterator();
  }

  @Override
  public ListIterator<Peer> listIterator() {
    return current.listIterator();
  }

  @Override
  public Spliterator<Peer> spliterator() {
    return current.spliterator();
  }
}
