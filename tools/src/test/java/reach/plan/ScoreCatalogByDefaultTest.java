package reach.plan;

/// The same catalogs, seeds and limits, for the plan that users get.
class ScoreCatalogByDefaultTest extends ScoreCatalogTest {
  @Override
  Budgets under(Budgets budgets) {
    return budgets;
  }
}
