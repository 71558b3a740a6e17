package org.payledger.ledger;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.shard.ImportedShard;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.ImportedAccounts;

final class ArchitectureTest {
    private static final JavaClasses LEDGER = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("org.payledger.ledger", "org.payledger.codec");

    @Test
    void usesNoNetworkDiskOrLibrary() {
        classes().should().onlyDependOnClassesThat().resideInAnyPackage("org.payledger.ledger..", "org.payledger.codec",
                "org.jspecify..", "", "java.lang..", "java.util..", "java.math", "java.nio", "java.nio.charset",
                "java.security")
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

    /** A dot stands for the parent itself. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shard   | state time journal cases accounts keys payments moves operations recovery .
            gateway | calls accounts notices operations history moves . recovery legacy janitor
            """)
    void eachPackageUsesOnlyThoseBeforeIt(String parent, String order) {
        String root = "org.payledger.ledger." + parent;
        List<String> packages = Stream.of(order.split(" ")).map(name -> name.equals(".") ? root : root + "." + name)
                .toList();
        classes().that().resideInAPackage(root + "..").should().resideInAnyPackage(packages.toArray(String[]::new))
                .check(LEDGER);
        for (int i = 1; i < packages.size(); i++) {
            noClasses().that().resideInAPackage(packages.get(i - 1)).should().dependOnClassesThat()
                    .resideInAnyPackage(packages.subList(i, packages.size()).toArray(String[]::new)).check(LEDGER);
        }
    }

    @Test
    void onlyAnImportedShardSkipsTheCheckOfFunds() {
        noClasses().that().doNotBelongToAnyOf(ImportedAccounts.class).should().setField(AccountBook.class, "overdrafts")
                .check(LEDGER);
        noClasses().that().doNotBelongToAnyOf(ImportedAccounts.class, ImportedShard.class).should()
                .dependOnClassesThat()
                .belongToAnyOf(ImportedAccounts.class, ImportedShard.class).check(LEDGER);
    }

    @Test
    void shardsAndGatewaysShareOnlyTheProtocol() {
        layeredArchitecture().consideringOnlyDependenciesInLayers()
                .layer("codec").definedBy("..codec").layer("model").definedBy("..model..")
                .layer("protocol").definedBy("..protocol..").layer("store").definedBy("..store")
                .layer("shard").definedBy("..shard..").layer("gateway").definedBy("..gateway..")
                .whereLayer("codec").mayNotAccessAnyLayer()
                .whereLayer("model").mayOnlyAccessLayers("codec")
                .whereLayer("protocol").mayOnlyAccessLayers("codec", "model")
                .whereLayer("store").mayOnlyBeAccessedByLayers("shard")
                .whereLayer("shard").mayNotBeAccessedByAnyLayer()
                .whereLayer("gateway").mayNotBeAccessedByAnyLayer()
                .check(LEDGER);
    }
}
