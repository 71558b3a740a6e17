package org.payledger.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of something that docs/known-issues.md lists. The test asserts what a user would want, and must fail with
 * the stated symptom. It is then reported as skipped. Any other failure, such as one in its set-up, fails the build, and so
 * does passing.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(SymptomCheck.class)
public @interface KnownIssue {
    /**
     * A regular expression that must be found in the failure's class name and message, in which each run of white space
     * counts as one space. Name the assertion with {@code as}, and match both that name and the wrong value.
     */
    String symptom();
}
