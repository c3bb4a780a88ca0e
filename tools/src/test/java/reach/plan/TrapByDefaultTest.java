package reach.plan;

/// The same catalogs, seeds and limits, for the plan that users get.
class TrapByDefaultTest extends TrapTest {
  @Override
  Budgets under(Budgets budgets) {
    return budgets;
  }
}
