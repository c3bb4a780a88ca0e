package reach;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/// The boundaries between packages.
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("reach");

  @Test
  void packagesFormNoCycle() {
    // The keeping of histories stands above the manifest, and the rest of the catalog below it.
    JavaClasses others = PRODUCT.that(not(resideInAPackage("reach.catalog.recovery.history")));
    slices().matching("reach.(*)..").should().beFreeOfCycles().check(others);
    slices()
        .matching("reach.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            PRODUCT.that(
                resideInAnyPackage(
                    "reach.catalog..",
                    "reach.plan..",
                    "reach.gateway..",
                    "reach.store.engine..",
                    "reach.load..",
                    "reach.manifest..",
                    "reach.ops..",
                    "reach.generate..")));
  }

  @Test
  void onlyTheWiringAndTheCommandsKnowHowHistoriesAreKept() {
    noClasses()
        .that()
        .resideOutsideOfPackages("reach.catalog.recovery.history", "reach.node", "reach.ops..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("reach.catalog.recovery.history")
        .check(PRODUCT);
  }

  @Test
  void onlyTheOpeningOfFilesAndTheReplayOfLogsKnowEarlierReleases() {
    noClasses()
        .that()
        .resideOutsideOfPackages("..legacy", "reach.manifest.machine")
        .and()
        .haveNameNotMatching(
            "reach.shard.(StoreOpener|DiskStores|ReplicaManager|Replicas|ShardNode)([$].*)?")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("reach..legacy")
        .check(PRODUCT);
  }

  @Test
  void onlyItsAdapterKnowsRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("reach.catalog.ratis")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(PRODUCT);
  }

  @Test
  void baseDependsOnNoOtherPackage() {
    confine(List.of("base"));
  }

  @Test
  void theMethodIsFreeOfInputAndOutput() {
    // RoaringBitmap reports a garbled buffer with an IOException, though it reads only memory.
    var inputAndOutput =
        resideInAnyPackage(
                "java.io..", "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
            .and(not(equivalentTo(IOException.class)));
    confine(List.of("wire", "sketch", "change", "question", "plan"), "base", "api");
    noClasses()
        .that()
        .resideInAnyPackage("reach.sketch", "reach.question", "reach.plan..")
        .should()
        .dependOnClassesThat(inputAndOutput)
        .check(PRODUCT);
  }

  @Test
  void clientsAndTheBenchmarkUseOnlyThePublicInterface() {
    confine(List.of("client", "load", "cli", "generate", "bench"), "base", "api", "io", "wire");
  }

  @Test
  void callsKnowNothingOfWhatTheyCarry() {
    confine(List.of("rpc"), "base", "wire", "sketch", "cluster");
  }

  @Test
  void onlyTheCommandsStartNodes() {
    noClasses()
        .that()
        .resideOutsideOfPackages("reach", "reach.node", "reach.ops..", "reach.tools")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("reach", "reach.node", "reach.ops..")
        .check(PRODUCT);
  }

  @Test
  void everyPackageIsCheckedForNulls() {
    assertThat(PRODUCT.stream().map(JavaClass::getPackage).distinct())
        .allMatch(each -> each.isAnnotatedWith(NullMarked.class), "is @NullMarked");
  }

  /// Of the product's packages, these may use only each other and the `allowed` ones.
  private static void confine(List<String> packages, String... allowed) {
    String[] inside = qualified(packages);
    noClasses()
        .that()
        .resideInAnyPackage(inside)
        .should()
        .dependOnClassesThat(
            resideInAPackage("reach..")
                .and(not(resideInAnyPackage(inside)))
                .and(not(resideInAnyPackage(qualified(Arrays.asList(allowed))))))
        .check(PRODUCT);
  }

  private static String[] qualified(List<String> packages) {
    return packages.stream().map(name -> "reach." + name + "..").toArray(String[]::new);
  }
}
