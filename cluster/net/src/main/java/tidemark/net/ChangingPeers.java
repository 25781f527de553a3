package tidemark.net;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Spliterator;

/** A list that may change under its readers. An iterator or a stream sees one state of it. */
abstract class ChangingPeers extends AbstractList<Peer> {
  abstract List<Peer> now();

  /** It wraps around, since the list may have shrunk after the caller took its size. */
  @Override
  public Peer get(int index) {
    List<Peer> now = now();
    return now.get(index % now.size());
  }

  @Override
  public int size() {
    return now().size();
  }

  @Override
  public Iterator<Peer> iterator() {
    return now().iterator();
  }

  @Override
  public ListIterator<Peer> listIterator() {
    return now().listIterator();
  }

  @Override
  public Spliterator<Peer> spliterator() {
    return now().spliterator();
  }
}
