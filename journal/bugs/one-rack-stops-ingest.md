# The loss of one rack in three stopped ingest

**How it showed.** `configure` gave nine hosts in three racks four log nodes, and no warning. Without the rack that had two, every batch was refused.

**Cause.** [`Seating`](roles-in-one-rack.md) only trades roles, and no trade leaves three of four nodes outside each of three racks. The warning counted domains, and not what the loss of one leaves.

**Fix.** `DomainLoss` says what a role keeps without its largest domain, and both the warning and `DomainSpares` use it. That gives hosts a further role, or moves a vote, until each role survives.
Raising the counts for three domains would have been shorter, but does nothing for uneven racks such as 10, 2 and 2. The cost is a second role on a few hosts.

**Test.** `SuggestedRolesTest.everyRoleSurvivesTheLossOfAnyRackThatLeavesThreeHosts` tries three racks of 1 to 9 hosts and a fourth of 0 to 2, with and without `--dense`.
