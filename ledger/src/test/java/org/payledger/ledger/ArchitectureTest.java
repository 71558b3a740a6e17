package org.payledger.ledger;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

final class ArchitectureTest {
    private static final JavaClasses LEDGER = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("org.payledger.ledger");

    @Test
    void usesNoNetworkDiskOrLibrary() {
        classes().should().onlyDependOnClassesThat().resideInAnyPackage("org.payledger.ledger..", "org.jspecify..", "",
                "java.lang..", "java.util..", "java.math", "java.nio", "java.nio.charset", "java.security")
                .check(LEDGER);
    }

    @Test
    void hasNoClockThreadOrRandomness() {
        noClasses().should().dependOnClassesThat()
                .haveNameMatching(".*(Thread.*|Executor.*|Timer|Random.*|UUID|Date|Calendar)")
                .orShould().callMethod(System.class, "nanoTime").orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould().callMethod(Math.class, "random").check(LEDGER);
    }

    @Test
    void shardsAndGatewaysShareOnlyTheProtocol() {
        layeredArchitecture().consideringOnlyDependenciesInLayers()
                .layer("codec").definedBy("..codec").layer("model").definedBy("..model")
                .layer("protocol").definedBy("..protocol").layer("store").definedBy("..store")
                .layer("shard").definedBy("..shard").layer("gateway").definedBy("..gateway")
                .whereLayer("codec").mayNotAccessAnyLayer()
                .whereLayer("model").mayOnlyAccessLayers("codec")
                .whereLayer("protocol").mayOnlyAccessLayers("codec", "model")
                .whereLayer("store").mayOnlyBeAccessedByLayers("shard")
                .whereLayer("shard").mayNotBeAccessedByAnyLayer()
                .whereLayer("gateway").mayNotBeAccessedByAnyLayer()
                .check(LEDGER);
    }
}
