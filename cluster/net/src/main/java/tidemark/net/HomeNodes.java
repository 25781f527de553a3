package tidemark.net;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The home nodes, at the addresses by which this node reaches them. The list begins as it was
 * configured, follows what those nodes say, and never becomes empty. Any thread may use it, and an
 * iterator or a stream sees one state of it.
 */
public final class HomeNodes extends ChangingPeers {
  static final int MAX_NODES = 16;
  static final int MAX_NAMES = 1024;

  /** Who may be a home node. */
  public enum Admission {
    /** Without certificates, anyone could take a listed name anyway. */
    ANYONE,
    /** A key alone is not enough, since nothing revokes one. See {@link Vouching}. */
    LISTED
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

  /**
   * What one home node knows.
   *
   * @param setting the names that its own setting gives or leads to
   * @param isComplete false while it has not asked its addresses who is there
   */
  public record Answer(
      List<Word> words,
      String name,
      List<String> setting,
      boolean isComplete,
      boolean keepsAskerOut) {
    public List<Peer> nodes() {
      return words.stream().filter(word -> !word.isForgotten).map(Word::peer).toList();
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter().list(words, Word::writeTo).string(name);
      return out.list(setting, (each, to) -> to.string(each))
          .bool(isComplete)
          .bool(keepsAskerOut)
          .toBytes();
    }

    static Answer decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Answer(
          in.list(Word::readFrom), in.string(), in.list(ByteReader::string), in.bool(), in.bool());
    }
  }

  private final Peer self;
  private final Admission admission;
  private final boolean hasUnnamedAddresses;

  // All guarded by this.
  private final Map<String, Peer> configured = new HashMap<>();
  private final Vouching vouching = new Vouching();
  private final Map<String, Word> words = new LinkedHashMap<>();

  /** Those that are tried at their own address, and not at the configured one. */
  private final Set<String> moved = new HashSet<>();

  /** Those that have asked to join since the last search began. */
  private final Set<String> knocking = new HashSet<>();

  /** Those that a search has not found. Null until the first has ended. */
  private @Nullable Set<String> sought;

  /** Whether each of the others, in its last answer, kept this node out. */
  private final Map<String, Boolean> refusals = new HashMap<>();

  private volatile boolean isShutOut;
  private volatile Set<String> vouched = Set.of();
  private volatile List<Peer> current = List.of();

  /**
   * @param given if it has no names, the list is empty until a search has found some
   * @param startMicros by the wall clock, which mostly puts this process's word after any earlier
   */
  public HomeNodes(Peer self, List<Peer> given, Admission admission, long startMicros) {
    this.self = self;
    this.admission = admission;
    hasUnnamedAddresses = given.stream().anyMatch(peer -> Peer.isUnnamed(peer.name()));
    configure(given);
    words.replace(self.name(), new Word(self, startMicros, false));
  }

  /** Takes up the names in this node's setting, in place of the earlier ones. */
  public synchronized void configure(List<Peer> given) {
    configured.clear();
    for (Peer peer : given) {
      if (!Peer.isUnnamed(peer.name())) {
        configured.put(peer.name(), peer);
        words.putIfAbsent(peer.name(), new Word(peer, 0, false));
      }
    }
    vouching.setNamed(configured.keySet());
    refresh();
  }

  /** Whether a certificate of this name speaks for a home node. */
  public boolean trusts(String name) {
    return vouched.contains(name) || has(name);
  }

  /** Whether all the others that have answered keep this node out. */
  public boolean isShutOut() {
    return isShutOut;
  }

  /** Adds a node at its own word. False if it may not be a home node, or there are too many. */
  public synchronized boolean admit(Peer newcomer) {
    if (!mayJoin(newcomer.name())) {
      if (knocking.size() < MAX_NAMES) {
        knocking.add(newcomer.name());
      }
    } else if (newcomer.site().equals(self.site())) {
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
  private void learn(List<Word> news) {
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

  /** What this node answers to one that asks. */
  synchronized Answer answer(String asker) {
    boolean isComplete = !hasUnnamedAddresses || sought != null;
    boolean isJudged = !hasUnnamedAddresses || (sought != null && sought.contains(asker));
    return new Answer(
        words.values().stream()
            .filter(word -> word.isForgotten || mayJoin(word.peer.name()))
            .toList(),
        self.name(),
        vouching.own(),
        isComplete,
        isJudged && !mayJoin(asker));
  }

  synchronized void onAnswer(String from, Answer answer) {
    vouching.onSetting(from, answer.setting, answer.isComplete);
    refusals.put(from, answer.keepsAskerOut);
    if (words.containsKey(self.name())) {
      learn(answer.words);
    } else {
      // A cache's setting need only lead to one home node, which may be replaced.
      vouching.heed(from, () -> learn(answer.words));
    }
    refresh();
  }

  /** Whether a home node should ask the addresses that have no names who is there. */
  public synchronized boolean wantsSearch() {
    return has(self.name()) && (sought == null || !knocking.isEmpty());
  }

  /** Gives what to run when the search has ended. */
  public synchronized Runnable beginSearch() {
    Set<String> names = Set.copyOf(knocking);
    knocking.clear();
    return () -> {
      synchronized (this) {
        sought = names;
      }
    };
  }

  /**
   * Takes up the nodes that one at a configured address knows.
   *
   * @param isLost whether their addresses replace those known, until the nodes themselves speak
   */
  public synchronized void onFound(Answer answer, boolean isLost) {
    vouching.onFound(answer.name);
    vouching.onSetting(answer.name, answer.setting, answer.isComplete);
    for (Peer peer : answer.nodes()) {
      if (!isSelf(peer) && (has(peer.name()) ? isLost : size() < MAX_NODES)) {
        moved.add(peer.name());
        put(new Word(peer, 0, false));
      }
    }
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
    if (word.isForgotten) {
      vouching.strike(word.peer.name());
    }
    refresh();
  }

  private boolean mayJoin(String name) {
    return admission == Admission.ANYONE || vouched.contains(name);
  }

  private void refresh() {
    vouched = vouching.all();
    List<Peer> next =
        words.values().stream()
            .filter(word -> !word.isForgotten && mayJoin(word.peer.name()))
            .map(Word::peer)
            .map(
                peer ->
                    moved.contains(peer.name()) ? peer : configured.getOrDefault(peer.name(), peer))
            .toList();
    current = next.isEmpty() ? current : next;
    refusals.keySet().removeIf(name -> !has(name));
    isShutOut = !refusals.isEmpty() && !refusals.containsValue(false);
  }

  private boolean isSelf(Peer peer) {
    return peer.name().equals(self.name());
  }

  @Override
  List<Peer> now() {
    return current;
  }
}
