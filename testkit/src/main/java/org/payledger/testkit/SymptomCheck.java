package org.payledger.testkit;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.junit.platform.commons.support.AnnotationSupport;
import org.opentest4j.TestAbortedException;

/** Holds the test of a {@link KnownIssue} to its symptom. */
final class SymptomCheck implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method,
            ExtensionContext context) {
        KnownIssue issue = AnnotationSupport.findAnnotation(method.getExecutable(), KnownIssue.class).orElseThrow();
        expect(issue.symptom(), invocation::proceed);
    }

    /** Always throws: {@link TestAbortedException} if the test shows the symptom, and otherwise {@link AssertionError}. */
    static void expect(String symptom, Executable test) {
        try {
            test.execute();
        } catch (Throwable failure) {
            if (Pattern.compile(symptom).matcher(failure.toString().replaceAll("\\s+", " ")).find()) {
                throw new TestAbortedException("A known issue: " + symptom, failure);
            }
            throw new AssertionError("The test failed, but not with its known symptom: " + symptom, failure);
        }
        throw new AssertionError("The test passed. Remove its @KnownIssue, and its line in docs/known-issues.md.");
    }
}
