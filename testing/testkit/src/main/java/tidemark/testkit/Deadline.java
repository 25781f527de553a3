package tidemark.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks an end-to-end test, or a class of them, that holds real processes to a deadline of a few
 * seconds. These run after all the others, and each class has eight cores to itself. Every one
 * lengthens the suite, so judge a timeout in virtual time where that is possible.
 */
@Target({ElementType.METHOD, ElementType.TYPE})
@Retention(RetentionPolicy.RUNTIME)
@Tag("deadline")
public @interface Deadline {}
