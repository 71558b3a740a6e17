package org.payledger.tools;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which packages of the server and the tools may use which. Maven holds the order of the modules. */
final class ArchitectureTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/"))
            .importPackages("org.payledger.server", "org.payledger.tools");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # A payment's path is one-way: http, api, the ledger's gateway, routing, host.
            server.fairness      | ledger.model..
            server.http          | server.http.bytes server.fairness ledger.gateway.. runtime
            server.http.bytes    | server.http.bytes
            server.auth          | server.http server.registers ledger.gateway.. ledger.model.. codec storage.files runtime
            server.registers     | ledger.gateway.. ledger.model..
            server.api           | server.fairness server.http server.auth ledger.gateway.. ledger.model.. net
            server.routing       | server.host.. ledger.gateway.. codec net runtime
            server.host..        | server.config ledger.. codec consensus runtime storage storage.files
            server.host.time     | ledger.. codec runtime storage.files
            server.host.log      | server.host.time server.config ledger.. codec consensus runtime storage storage.files
            server.host.verification | server.host.log ledger.. codec consensus runtime
            server.host.reads    | server.host.log server.host.verification ledger.. codec consensus runtime storage
            # The archive is read and restored with no node, and no part of a payment's path may use it.
            server.objects       | storage.files
            server.volumes       | server.objects ledger.model.. ledger.protocol.. codec
            server.archive       | server.objects server.volumes server.api server.auth server.host.log ledger.. codec consensus storage..
            # What the processor expects must not come from the code that it checks.
            tools.processor.model | tools.processor.model
            # Everyday commands know the ledger only by its HTTP API.
            tools.lookup         | tools.cli tools.csv client client.model
            tools.money          | tools.cli tools.lookup client client.model
            tools.accounts       | tools.cli tools.csv tools.lookup tools.money client client.model
            tools.export         | tools.cli tools.csv client client.model
            """)
    void usesOnly(String name, String allowed) {
        String[] packages = Arrays.stream((name + " " + allowed).split(" ", -1)).map(each -> "org.payledger." + each)
                .toArray(String[]::new);
        classes().that().resideInAPackage(packages[0]).should()
                .onlyDependOnClassesThat(JavaClass.Predicates.resideInAnyPackage(packages)
                        .or(JavaClass.Predicates.resideOutsideOfPackage("org.payledger..")))
                .check(CODE);
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching("org.payledger.(**)").should().beFreeOfCycles().check(CODE);
    }

    @Test
    void onlyTheProcessKnowsEveryPart() {
        noClasses().that().resideInAPackage("org.payledger.server..").and()
                .resideOutsideOfPackages("..server.process", "..server.node")
                .should().dependOnClassesThat().resideInAnyPackage("..server.process", "..server.node").check(CODE);
    }

    @Test
    void aNodeHasNoThreadClockOrChanceOfItsOwn() {
        noClasses().that()
                .resideInAnyPackage("..server.node", "..server.host..", "..server.routing", "..server.cluster..",
                        "..server.shipping", "..server.archive", "..server.volumes")
                .should().dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class, LockSupport.class)
                .orShould().callMethod(System.class, "nanoTime").orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould().callMethod(Instant.class, "now").orShould().callMethod(CompletableFuture.class, "get")
                .check(CODE);
    }

    @Test
    void onlyAHostTheAuditTheArchiveAndTheImporterSeeInsideAShard() {
        noClasses().that()
                .resideOutsideOfPackages("..server.host..", "..server.audit..", "..server.backup", "..server.process",
                        "..server.archive", "..server.shipping", "..tools.importer")
                .should().dependOnClassesThat().resideInAnyPackage("..ledger.shard..", "..ledger.store").check(CODE);
    }

    /** The ledger's own test shows that nothing else in it can skip that check. */
    @Test
    void noNodeCanReachTheShardsThatSkipTheCheckOfFunds() {
        noClasses().that().resideOutsideOfPackage("..tools.importer").should().dependOnClassesThat()
                .haveNameMatching("org\\.payledger\\.ledger\\.shard\\..*Imported(Shard|Accounts).*").check(CODE);
        noClasses().that().resideOutsideOfPackage("..tools.importer").and().doNotBelongToAnyOf(Main.class).should()
                .dependOnClassesThat().resideInAPackage("..tools.importer").check(CODE);
    }

    @Test
    void consensusIsUsedOnlyThroughItsInterface() {
        noClasses().should().dependOnClassesThat().resideInAnyPackage("org.payledger.consensus.*")
                .check(CODE);
    }

    @Test
    void theRulesSeeBothModules() {
        assertThat(CODE.stream().map(JavaClass::getSimpleName)).contains("Node", "Main", "Importer");
    }
}
