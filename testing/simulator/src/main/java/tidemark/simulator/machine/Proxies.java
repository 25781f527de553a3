package tidemark.simulator.machine;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** For wide interfaces of which only a few methods are used, or are to be changed. */
public final class Proxies {
  public interface Interceptor {
    @Nullable Object call(Method method, Object[] arguments) throws Exception;
  }

  private Proxies() {}

  public static <T> T of(Class<T> type, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return interceptor.call(method, arguments == null ? new Object[0] : arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
