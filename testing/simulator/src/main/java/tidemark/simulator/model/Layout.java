package tidemark.simulator.model;

import static tidemark.simulator.model.TableShape.A;
import static tidemark.simulator.model.TableShape.B;
import static tidemark.simulator.model.TableShape.K;
import static tidemark.simulator.model.TableShape.N;
import static tidemark.simulator.model.TableShape.REF;
import static tidemark.simulator.model.TableShape.S;
import static tidemark.simulator.model.TableShape.U;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What differs from one life of a table to the next, and what {@code ALTER TABLE} changes.
 *
 * @param order the columns as they were declared. Only those of one type change places, so that a
 *     row in the wrong order still loads.
 * @param added the names of later columns. Every row has {@link #ADDED_VALUE} in them.
 */
record Layout(ValueType typeOfS, List<Integer> order, List<String> added) {
  static final int ADDED_VALUE = 42;

  static Layout any(TableShape table, RandomGenerator random) {
    List<ValueType> family = table.spelling(S).family();
    boolean swapsKeys = random.nextBoolean();
    boolean swapsNumbers = random.nextBoolean();
    return new Layout(
        family.get(random.nextInt(family.size())),
        List.of(
            swapsKeys ? REF : K,
            N,
            swapsKeys ? K : REF,
            swapsNumbers ? B : A,
            swapsNumbers ? A : B,
            S,
            U),
        List.of());
  }

  Layout with(String column) {
    List<String> more = new ArrayList<>(added);
    more.add(column);
    return new Layout(typeOfS, order, more);
  }

  List<String> addedValues() {
    return Collections.nCopies(added.size(), Integer.toString(ADDED_VALUE));
  }
}
