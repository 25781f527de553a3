package tidemark.e2e.postgres;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Field;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Marks a class whose tests take turns on the cluster in its static field {@code fronted}. Before
 * each test, and before its {@code @BeforeEach}, the cluster is healed, and {@link Fronted#settle}
 * waits out what the last one has left under way.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith({SharesCluster.Barrier.class, RawErrors.class})
@interface SharesCluster {
  final class Barrier implements BeforeEachCallback {
    @Override
    public void beforeEach(ExtensionContext context) throws Exception {
      Field field = context.getRequiredTestClass().getDeclaredField("fronted");
      field.setAccessible(true);
      Fronted fronted = (Fronted) field.get(null);
      fronted.cluster().fault("heal");
      fronted.settle();
    }
  }
}
